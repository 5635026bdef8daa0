# A forced recovery started anew, empty, when only the log's first file could not be read

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** On real nodes, reads of that file failed for 48 s. The cluster was then healthy, with none of its 650 edges. The old files were kept as `foreign-log-*`.

**Found by.** A tester who was trying to break [an earlier fix](unreadable-log-is-written-over.md).

**Cause.** While no log had its beginning, the recovery waited only for those whose *end* could not be read.

**Fix.** It waits for any part.

**Cost.** One more flag on the wire. If the reads never work again, the operator must move that node's `log-*` files away.

**Test.** `a_log_whose_first_file_is_unreadable_for_a_while_during_a_recovery_is_kept` in `sim/tests/survivors`.
