# Deletes took the space that their own job needed

> Area: the log, disks and recovery. Status: open. Summary: On disks with no room for the next checkpoint, a burst of deletes can stop results

**Found by** the simulation, when [an unrelated change](late-witness-misses-a-drop.md) shifted its timing, and then an outside test of short disks on real processes.

**How it showed.** Three nodes filled their disks, one was destroyed, and all 408,000 edges were deleted. After three checkpoints there came no more, and 4.4 MB of deletes were saved.
The cell then failed for space in the last job but one, and in every replay, until the test gave up after two minutes. It showed in 1 of 41 cases with three nodes of 512 MiB.

It needs no lost node. Three real nodes had 100,000 lone edges with text ids, in a checkpoint of 22 MiB, and their disks were shrunk to 14 MiB free. A small delete was published, and the warning advised deleting edges.
At least 84,000 deletes then got 200, the log grew by 9 MiB, and the cell failed for space on each node. That showed in 4 of 4 runs, in 2 of 4 with 18 to 25 MiB free, and in 0.4.0 too. With 35 MiB, with 2,000 deletes, or with numbers as ids, all were published.

**Cause.** By reading: while the next checkpoint would not fit, deletes are let in until the disk has no room for their own bytes. That leaves nothing for what they add to the cell's temporary files.
In `leader/disks/watch.rs`, the rule that leaves the cells their slack applies only once a checkpoint has been given up.

**What failed.** Holding deletes back in that state, so that they leave the cells their slack. They then got 429 for good, as no checkpoint came to fit.

**Test.** `bulk_deletes_that_short_disks_take_are_published` is expected to fail. It has 30,000 edges and 3 MiB free, and results go on once the disks are enlarged. The same story fails with 50,000 edges and 6 MiB, and with 100,000 and 14.
With 50,000 and 4 MiB the log fails for space too. With 30,000 and 60 MiB it passes.

At 263b52f2, case 4 of `a_cluster_fills_disks_of_any_size_loses_a_node_drains_itself_and_fills_them_again` shows it too. Any change of timing can make that test meet it again.
