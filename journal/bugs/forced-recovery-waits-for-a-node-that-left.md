# A forced recovery waited for a node that had been replaced, and `--lost` refused to name it

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** The only log left was from before node 2 was replaced by node 3. It waited for node 2 for ever.

**Cause.** The surviving log says who must answer, and only the nodes named as lost were excused. Only present nodes could be named.

**Fix.** Nodes that have left count as lost, and may be named. The leader then makes the lost replacement again by itself. A log from before
most of its voters were replaced still cannot go on.

**Cost.** None.

**Test.** `a_log_from_before_a_replacement_goes_on_with_the_new_node` in `sim`.
