# After a forced recovery, a worker that had been drained was silent for ever

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** On real processes, the status listed node 5 as silent, although the configuration had it as left. It also counted when grids were chosen.

**Cause.** The surviving log was from before the drain, and only replacements and additions were made again.

**Fix.** The leader drains every worker that its configuration has as left.

**Cost.** None.

**Test.** `a_worker_that_the_lost_history_has_drained_leaves_again` in `sim/tests/adopted`.
