# After a forced recovery from a log that had lost its beginning, the cluster did not come up again

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** In a random search in the simulation. No log had kept the entry that founds the cluster, so the recovery began a new, empty history, which took writes.
After a restart the nodes said for ever that their logs were of different clusters.

**Found by.** A reviewer who was trying to break an earlier fix.

**Cause.** The damaged log still bears the old history's name, in its term's file and in the entries behind the damage. With the new one's too it counts as foreign.

**Fix.** A node's report says whether its log has the first command. If none has, all log nodes must answer, and those whose logs still bear a name set them aside as `foreign-log-*`
before any leader is elected. A log that cannot be read, and so may be sound, is left alone.
So is one that reaches into the generation: at first, reads that failed for half a minute long after a recovery had a sound log set aside, and the cluster stayed down.

**Cost.** One more field in a log node's report. Such a recovery needs the nodes that were named as lost to run too, as one with only empty logs does.

**Test.** `a_cluster_that_starts_anew_on_a_damaged_log_survives_a_restart`, `three_nodes_whose_cuts_are_all_damaged_start_anew_and_survive_a_restart` and
`a_log_whose_beginning_is_unreadable_for_a_while_long_after_a_recovery_is_kept` in `sim/tests/survivors`.
