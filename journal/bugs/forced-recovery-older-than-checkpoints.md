# After a forced recovery from an old log, writes were acknowledged and never published

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** One log node of a large cluster was down for a few seconds, and the other two then lost their disks. Whole checkpoints
were on three workers each.

**Cause.** The surviving log named checkpoints that the workers had since dropped for newer ones.

**Fix.** Before it begins the generation, the leader asks the workers what they have. A graph whose stable checkpoint is gone adopts its
newest whole one, in place of the jobs and updates before it. A graph that was moved or dropped in the lost history [needed more](recovered-graph-never-publishes.md).

**Cost.** Format and protocol: one entry and one call more. A forced recovery asks every worker, and [waits for silent ones](late-workers-lose-a-graph.md) if
a checkpoint is missing.

**Test.** `a_log_that_is_older_than_the_checkpoints_goes_on_from_those` in `sim`.
