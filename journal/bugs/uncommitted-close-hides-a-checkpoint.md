# A forced recovery passed over a newer checkpoint if the log ended in an uncommitted close of the same batch

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** On real nodes. A leader that was cut off closed batch 2. The others took 2,000 edges and saved a checkpoint of their batch 2. A recovery from the first log had none of those edges.

**Found by.** A tester who was trying to break [an earlier fix](request-replayed-on-a-checkpoint-that-has-it.md).

**Cause.** A checkpoint is not adopted if the log can make it again, and that was judged by its batch alone. Only the adoption itself compared the requests.

**Fix.** Both compare them.

**Cost.** None.

**Test.** `a_checkpoint_that_has_more_than_the_logs_job_of_its_batch_is_adopted` in `log/cluster-state/tests/cluster_state/sources.rs`.
