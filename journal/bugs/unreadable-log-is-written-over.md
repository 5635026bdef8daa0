# A log that could not be read for half a minute was written over, once a recovery had ever been forced

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** In the simulation, reads of all `log-*` files failed for a minute on all log nodes, long after a forced recovery or during one. When they worked again, the cluster stayed down or was empty.

**Found by.** A reviewer who was trying to break an earlier fix.

**Cause.** Such a log shows no entry of the generation, so the recovery seems not to have begun, and does without what damage took. Nor does it say whose it is, so no witness is asked.

**Fix.** While no log has its beginning, a forced recovery waits for every log [that cannot all be read](unreadable-first-file-starts-anew.md).

A log whose beginning could be read was still gone on from. [That was mended later](recovery-gives-data-up-unasked.md).

**Cost.** If the reads never work again, the operator must move that node's `log-*` files away.

**Test.** `a_log_that_cannot_be_read_at_all_is_kept` in `sim/tests/survivors`.
