# Stale reads failed if the log's last entry had made a checkpoint stable

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** All nodes restarted but one log node. Summaries could be read, and anything that needs the cells got 503. It had been foreseen, and came up
in the simulation once checkpoints became frequent.

**Cause.** Without a leader, a log node trusts only the entries that a later one names as committed. So it served the placement from before its last entry, whose
checkpoint the workers had deleted.

**Fix.** The leader follows such entries with a tick at once.

A loss of power between the two could still stop stale reads of pairs, if the tick's sync took longer than a worker's pause of 250 ms. So the leader now answers heartbeats with the placement from before such an entry until a later one is committed.
Where such entries follow one another, each releases the one before. With syncs of 300 ms, 53 cuts of 300 failed without that, and none with it.

A worker could instead have asked before it deletes, at one call for each node and checkpoint. That was not built.
By reading, a placement can still get out early in three ways: the leader changes between the two entries, or a move is announced, or a node fetches the whole placement. All power must then fail within one sync. None was seen.

**Cost.** Any news in a heartbeat's answer can be up to two commits later, and so miss that heartbeat.

**Test.** `stale_reads_go_on_when_all_nodes_restart_and_a_log_node_stays_away`, on six nodes, `stale_reads_go_on_when_all_power_is_cut_just_after_a_checkpoint` and `so_do_they_if_the_logs_syncs_are_slow`.
