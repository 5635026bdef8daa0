# Any refused write cut the wait for the archive from 30 s to 2 s

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** An outside test of backups found it. A follower that was away for 12 s left a gap, if another graph met its quota meanwhile.

**Cause.** Every refusal counted as a writer that waits for a checkpoint.

**Fix.** Only those count that a checkpoint can end: a full log or disk, room that is held for a replay, and a move.

**Cost.** None.

**Test.** `test_a_write_that_is_refused_for_good_does_not_end_the_wait_for_the_archive`.
