# Stale reads failed if the log's last entry had made a checkpoint stable

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** All nodes restarted but one log node. Summaries could be read, and anything that needs the cells got 503. It had been foreseen, and came up
in the simulation once checkpoints became frequent.

**Cause.** Without a leader, a log node trusts only the entries that a later one names as committed. So it served the placement from before its last entry, whose
checkpoint the workers had deleted.

**Fix.** The leader follows such entries with a tick at once. A loss of power between the two can still leave the cells without files, until the log has a leader again.

**Test.** `stale_reads_go_on_when_all_nodes_restart_and_a_log_node_stays_away`, on six nodes.
