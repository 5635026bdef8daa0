# Deletes took the space that their own job needed

> Area: the log, disks and recovery. Status: open. Summary: On full disks of 17 MB with one node lost, a burst of deletes stopped results

**Found by** the simulation, when [an unrelated change](late-witness-misses-a-drop.md) shifted its timing.

**How it showed.** Three nodes filled their disks, one was destroyed, and all 408,000 edges were deleted. After three checkpoints there came no more, and 4.4 MB of deletes were saved.
The cell then failed for space in the last job but one, and in every replay, until the test gave up after two minutes. It showed in 1 of 41 cases with three nodes of 512 MiB.

**Cause.** By reading: while the next checkpoint would not fit, deletes are let in until the disk has no room for their own bytes. That leaves nothing for what they add to the cell's temporary files.

**What failed.** Holding deletes back in that state, so that they leave the cells their slack. They then got 429 for good, as no checkpoint came to fit.

**Test.** None shows it today. At 263b52f2, case 4 of `a_cluster_fills_disks_of_any_size_loses_a_node_drains_itself_and_fills_them_again` does. Any change of timing can make that test meet it again.
