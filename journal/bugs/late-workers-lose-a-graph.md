# A forced recovery lost a whole graph if the workers were started over a minute after the log

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** The surviving log was older than the checkpoints. The log nodes were started first, and the workers some minutes later, with
their disks intact. The graph refused all updates for good, although the status said to start the workers.

**Cause.** After a minute the generation began without them. A later checkpoint can be adopted only before that, so theirs were of no use any more.

**Fix.** While some graph has no checkpoint, the recovery waits for every worker that was not named as lost, and the status says which.
`force-recovery --lost` takes workers too, so it is the operator who gives them up.

**Cost.** If such a worker is gone and was not named, no graph goes on until the recovery has been forced again.

**Test.** `a_recovery_from_an_old_log_waits_for_the_workers_however_late_they_are` in `sim`. `a_graph_whose_keepers_are_late_…` now names its
workers as lost, and asks for all that it did. Its old story, and forcing again, are in `a_recovery_that_waits_for_keepers_…`.
