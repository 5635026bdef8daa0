# Stale reads failed if the log's last entry had made a checkpoint stable

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** All nodes restarted but one log node. Summaries could be read, and anything that needs the cells got 503. It had been foreseen, and came up
in the simulation once checkpoints became frequent.

**Cause.** Without a leader, a log node trusts only the entries that a later one names as committed. So it served the placement from before its last entry, whose
checkpoint the workers had deleted.

**Fix.** The leader follows such entries with a tick at once.

We had feared a loss of power between the two. It could not be shown in 75 cuts, from 0 to 480 ms after the entry, with syncs of 1 to 300 ms. A worker mostly pauses for 250 ms before it deletes.

**Test.** `stale_reads_go_on_when_all_nodes_restart_and_a_log_node_stays_away`, on six nodes, and `stale_reads_go_on_when_all_power_is_cut_just_after_a_checkpoint`.
