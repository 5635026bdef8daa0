# One node's second log overruled two sound disks

> Area: the log, disks and recovery. Status: fixed.

**Found by** a tester of the core, who was trying to break [an earlier fix](second-log-ends-in-silence.md).

**How it showed.** The first node of a grown cluster was started four times on its old disk and file. Then all nodes restarted with the new file. The cluster stopped, and after the
forced recovery that the status asked for, it had 10 of 810 edges. Release 0.2.0 loses the same without stopping.

**Cause.** Each start raises the second log's term, and a start without a leader takes the log with the highest term for the longest. The earlier fix acted only while that node led and heard a rival.

**Fix.** A node whose log has one voter sets that and its checkpoints aside when it sees a sound log with several, of the same history and no earlier generation. It looks when it starts,
and whenever another node that is starting asks it. It does the same at a start if another leader commits without it. The founder then counts as no witness.

The simulation showed a worse case. If the others restarted while the second log ran, their workers took its placement, and the real checkpoints were gone. A node now ignores the placement of an earlier node that is alone.

A second tester showed that this fix lost data. A log with one bad entry from before the growth also shows one voter, and was set aside although it was the newest and could be mended.
So a damaged log was never taken for a second one (`a_log_that_is_damaged_before_the_growth_is_not_outgrown` in `consensus`).
A third tester then damaged a second log, which overruled the cluster again. Now it is set aside if its sound part ends beyond the group's log.

One that is damaged before that has [an entry of its own](damaged-second-log-is-mended.md).

**Cost.** A mere old copy from when the node was alone looks the same, so it is set aside too, and the node catches up as on an empty disk.

**Test.** `a_second_log_that_is_restarted_before_it_hears_the_cluster_overrules_nothing` and `a_second_log_is_set_aside_at_a_restart_of_two_nodes` in `sim`.
