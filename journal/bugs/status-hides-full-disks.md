# With all disks full, the status did not say so

> Area: the log, disks and recovery. Status: fixed.

**Found by.** A tester of the log and the disks.

**How it showed.** It said only that there was no leader.

**Cause.** Only a leader told of its disk's error.

**Fix.** Every log node gives it among the reasons why it takes no part.

**Cost.** None.

**Test.** `full_disks_are_named_when_they_leave_the_log_without_a_leader` in `crates/testing/sim/tests/status.rs`.
