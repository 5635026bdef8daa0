# After a recovery from a log of 0.1.0, the first result had what had run out

> Area: the log, disks and recovery. Status: fixed.

**Found by** a tester of the operator's tools.

**How it shows.** A log is copied before the upgrade from 0.1.0. Later all logs are lost, and a recovery from the copy adopts a checkpoint with an
offer that has run out. The first result has that claim. The next does not, but under manual batches it waits for a close.

**Cause.** The recovery is worked out and stored in format 14, which has no place for deadlines or a batch's time. So the first job is not told the time.

**What was considered.** Telling the time at the upgrade to format 15 would give a second result to batches that 0.2.0 has published after such a recovery.
Upgrading before the recovery would leave checkpoints of 0.1.0 that are ahead of the log without a conversion.

**Fix.** If such a log has adopted a matching's checkpoint, the leader goes from format 14 to the newest that the connected nodes share, in one entry.
From format 16 that entry withholds the graph's results so far, and has its next job told the time. A first try closed that job in the same entry, and
changed nothing: the entry is itself stored in format 14, without a time. So the job now waits for the entry after it.

**Cost.** One more empty batch. A node of 0.2.0 that starts only after such a recovery must be upgraded first. While one takes part, all is as in 0.2.0.

**Test.** `the_first_result_after_a_recovery_from_a_log_of_the_first_release_heeds_deadlines`.
