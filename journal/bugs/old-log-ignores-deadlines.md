# After a recovery from a log of 0.1.0, the first result has what has run out

**Found by** a tester of the operator's tools. It is open.

**How it shows.** A log is copied before the upgrade from 0.1.0. Later all logs are lost, and a recovery from the copy adopts a checkpoint with an
offer that has run out. The first result has that claim. The next does not, but under manual batches it waits for a close.

**Cause.** The recovery is worked out and stored in format 14, which has no place for deadlines or a batch's time. So the first job is not told the time.

**What was considered.** Telling the time at the upgrade to format 15 would give a second result to batches that 0.2.0 has published after such a recovery.
Upgrading before the recovery would leave checkpoints of 0.1.0 that are ahead of the log without a conversion. What is left to try is to go from format 14
straight to 16 when every node offers that, and to tell the time in that entry.

**Test.** `the_first_result_after_a_recovery_from_a_log_of_the_first_release_heeds_deadlines`, which is expected to fail.
