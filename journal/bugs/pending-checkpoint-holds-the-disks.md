# A pending checkpoint that does not fit holds the disks full

> Area: the log, disks and recovery. Status: fixed. Summary: A checkpoint that fitted only twice never became stable, and left the cells no space

**Found by.** An outside test of [the disks' room](../disk-room.md), before that was released.

**How it showed.** Three nodes with disks of 120 MiB took 880,000 edges on four right vertices, four capacities and then four `delete_right`. In three runs of nine the cells failed for space from then on, and got ever more replicas.

**Cause.** The capacities are 80 bytes of log, and make over 400,000 pairs. So the leader expected a checkpoint of 42 MiB, and got one of 62. Each node had the space for two of its three cells. Four things then went wrong:

- The leader waited for third copies. It did without a keeper that had no space for the *stable* checkpoint, but not without one that had none for the pending one.
- All nodes fetched the cells in one order, so the last cell might not even get its second copy.
- The temporary files of the delete's job took the space of second copies, while that job waited for a cell whose node had fetched all three.
- A cell that failed was given to the other nodes too, whose disks were as full. No copy goes before another has caught up, so all stayed.

**Fix.** A pending checkpoint is stable on two nodes if no third has the space, by the sizes that its keepers report. That frees the old one, and the third copies follow.
A node that is short of space first fetches the cells of the node before it. If a job that stands still keeps a checkpoint off its disk for five seconds, it restarts its cells once, which drops their files.
A cell that has failed on a short disk gets no copy on another such disk.

The first try lacked the restart, and stuck in one run of four. The second went by the cells' present size, which is nothing after the delete, and still gave a cell to a disk with a little more space. It stuck in one run of five.
A better estimate was rejected on paper: the checkpoint may be ordered with the very job that makes the pairs, before any heartbeat can tell of them.

**Cost.** On short disks a checkpoint is more often on only two nodes for a moment, and a cell may be replayed once for it. A cell stays on a failing disk if that and all others have less free than its checkpoint takes. No format changes. One that does not even fit twice [is given up](checkpoint-that-never-fits.md).

**Test.** `a_pending_checkpoint_waits_for_its_third_copies_only_while_they_have_space` and `a_cell_that_fails_for_space_gets_no_copy_on_another_short_disk` in the cluster state. The workers' part has no test of its own: in the simulation, with 300,000 and 600,000 edges, no size of disk was found that sticks only without it.
