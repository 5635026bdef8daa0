# Stale reads lacked a dead node's cells once the log had waited for 10 s

> Area: the log, disks and recovery. Status: fixed.

**Found by** reading the code.

**How it showed.** With three voters and one dead, a worker that started after the log had waited for 10 s was told of no stand-ins for the dead node's cells.

**Cause.** After 10 s a log node's obstacle changes its kind, so that the status calls for an operator. The stale placement took the missing node only from the first kind.

**Fix.** It takes it from both.

**Test.** `stale_reads_go_on_when_the_workers_start_after_the_log_has_long_waited` in `sim`.
