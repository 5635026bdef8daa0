# A forced recovery gave up a damaged log before it had heard the standby

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** An outside test of the log found it. Two disks were lost, and the survivor had one bad bit in an entry that the standby held. If the standby started 2 s late, the cluster went on with 100 of 200 edges.

**Cause.** A log counted as beyond mending once the log nodes had answered. The recovery itself also waited for standbys, and for any node that may have a log, but nobody asked them to mend.

**Fix.** One function, `forced::unheard`, says who is still awaited. No log is called hopeless, or set aside, before it is empty.

**Cost.** None.

**Test.** `a_damaged_log_is_mended_by_a_standby_that_starts_late`.
