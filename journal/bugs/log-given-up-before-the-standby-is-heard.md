# A forced recovery gave up a damaged log that the standby could have mended

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** An outside test of the log emptied two of three log nodes, and flipped a bit in an early entry of the third, which alone had the last 100 edges. If the standby started 2 s late, those were lost in 8 of 8 clusters. Release 0.4.0 does the same.

**Cause.** A log counted as beyond mending, for good, once the configuration's log nodes had answered. The recovery itself waited for the standbys, but by then nobody waited for the damaged log. The rule that sets a log without a beginning aside had the same gap.

**Fix.** Both now wait for all that the recovery waits for: the standbys, the members of the longest log, and the end of [the search](recovery-ignores-the-chosen-standby.md).

**Cost.** None that is known, as the recovery could not have begun before those answers.

**Test.** `a_damaged_log_is_not_given_up_before_a_late_standby_has_been_heard` in `testing/sim/tests/forced/survivors.rs`.
