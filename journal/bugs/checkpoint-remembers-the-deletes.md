# A checkpoint just after a mass deletion never fitted

> Area: the log, disks and recovery. Status: fixed.

**Found by** the simulation's test of full disks, once [old checkpoints went sooner](passing-507-after-a-checkpoint.md).

**How it showed.** All 374,000 edges were deleted on disks of 16 MiB. The next checkpoint failed for space twice a second, for good, and the empty graph took no insert.

**Cause.** The leader expected a checkpoint to shrink with its cell's memory. But it also has the last minute's changes, here 4 MiB, and a replay writes the same bytes however late it runs.

**Fix.** If the checkpoints fit only without the temporary files, the leader orders none until the graph's earlier results have expired. It stops doing so far below the caps on jobs, and does not under manual batches.

**Cost.** On such disks, deletes may wait for up to a minute.

**Test.** `no_checkpoint_is_ordered_while_what_the_cells_remember_of_deletes_would_not_fit` in the cluster state.
