# After reads had failed for a while, the log stayed down and asked for a forced recovery

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** Reads failed for 15 s on the disk that all log nodes shared. The log never came back, though a restart by hand brought
back everything.

**Cause.** A node that opened its disk during the fault noted damage, and then waited for another copy without ever looking again.

**Fix.** Damage that is only a failed read is marked. Such a node opens its disk again until it can read, or has been sent the entries.

**Cost.** None.

**Test.** `the_log_comes_back_by_itself_once_its_disks_can_be_read_again` in `consensus`.
