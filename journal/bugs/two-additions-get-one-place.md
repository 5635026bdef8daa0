# Two additions that waited side by side gave the log a fourth voter

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** On real nodes, after a forced recovery. A lost addition was being made again, while an unfinished `replace` of that node was repeated. Both nodes got votes, and the `replace` could never end.

**Found by.** A tester who was trying to break [an earlier fix](called-off-replacement-is-made.md).

**Cause.** Whether there was a place for the node was asked only before the wait for it.

**Fix.** It is asked again under the lock. Of a node and its successor, only one is added.

**Cost.** None.

**Test.** `two_additions_that_wait_for_the_last_place_do_not_both_get_it` in `testing/sim/tests/late_machines.rs`.
