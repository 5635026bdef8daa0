# A move that began beside a pending checkpoint filled short disks

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** An outside test of [the disks' room](../disk-room.md) loaded orders for four fleets on three nodes of 512 MiB with disks of about 120 MiB. Near 900,000 edges the graph left the exact method.
In four runs of seven, and in one of four with 0.4.0, checkpoints then failed for space for good. Twice the status was healthy meanwhile. Disks of 400 MiB held.

**Cause.** The first guess was the leader's sum, and that was the lesser part. A listing of a stuck node showed four checkpoints of the old layout, 105 MiB on a disk of 135.

- A layout that was being left dropped no checkpoint at all, [lest an export replace one](recovery-in-a-move-by-disk.md). So the pending one stayed beside the last, and so did all that were [about to go](passing-507-after-a-checkpoint.md).
- The leader took the new cells' checkpoints to replace the old cells' next one, even if that was pending. It also let the node that must write the export be the one short keeper of three.
- With those mended, one run of six stuck after the move. Its new checkpoints took 58 MiB, and were expected to take 1.5 times the export.

**Fix.** Only an export replaces nothing. A move that fits only in place of a checkpoint that is pending or due waits for that, and the exporters must have the space.
New checkpoints count as 2.5 times the export, up to half of the cells' memory. To wait for every pending checkpoint was rejected on paper, as a bulk load on large disks nearly always has one.

**Cost.** On short disks a graph stays on its grid sooner, and gets 507 once its memory is full.

**Tests.** `a_layout_that_is_being_left_keeps_no_checkpoint_that_has_been_replaced` in the simulation, and `a_move_waits_for_a_pending_checkpoint_unless_both_fit` and the one after it in the cluster state.
