# Stale reads failed if the log's last entry had made a checkpoint stable

> Area: the log, disks and recovery. Status: fixed in part.

**How it showed.** All nodes restarted but one log node. Summaries could be read, and anything that needs the cells got 503. It had been foreseen, and came up
in the simulation once checkpoints became frequent.

**Cause.** Without a leader, a log node trusts only the entries that a later one names as committed. So it served the placement from before its last entry, whose
checkpoint the workers had deleted.

**Fix.** The leader follows such entries with a tick at once.

**What is left.** A loss of power between the two can still stop stale reads of pairs, until the log has a leader again. A worker mostly pauses for 250 ms before it deletes, so that takes slow syncs.
With syncs of 300 ms, one cut of 37 showed it, and with 1 or 30 ms none of 62. We infer that the cause is this one. No fix has been tried. The workers would have to hear that the tick is committed before they delete.

**Test.** `stale_reads_go_on_when_all_nodes_restart_and_a_log_node_stays_away`, on six nodes, and `stale_reads_go_on_when_all_power_is_cut_just_after_a_checkpoint`. `so_do_they_if_the_logs_syncs_are_slow` is expected to fail.
