# A cluster fills its own disks for good

> Area: the log, disks and recovery. Status: fixed. Summary: A cluster fills its own disks for good

**Found by.** Two outside tests, of the workers' files and of the system's limits.

**How it showed.** With no fault and no other program on the disks:

- A plain load took the disks to nothing although inserts got 507 by then. Cells failed hundreds of times a minute, and nothing more was published.
- The deletes that the 507 advises did the same. The log then failed too, so not even a drop was taken.
- A graph that left the exact method failed at its export every 13 s, on one node after another.
- After all edges were deleted, the old checkpoints stayed, and inserts into the empty graph got 507.

**Cause.** The only rule compared the free space of the moment with a fixed reserve, and only for inserts. But only a checkpoint frees space, and it needs space first.
Nothing ordered one for the disks' sake, no move looked at them, and the workers could take the log's last byte.

**Fix.** The leader works out each disk's peak from the sizes that the workers report, and holds writes and moves to it. Short disks bring checkpoints. The workers leave the log a reserve.
[The design](../disk-room.md) has the rules.

**Cost.** Inserts stop at about half of a disk, where they once went on to nine tenths and might then hang. Near that, writes get 429 between checkpoints, and those are whole.
A move on short disks stops each cell once more, for as long as its export takes. Heartbeats have two more fields from format 18.

**Test.** `graphs::moves::full_disks` in the simulation, whose disks now can have a size. `nodes_that_share_a_disk_share_its_room` in the cluster state, and those of `Tenant` and `UndoLog` in the store.
