# After a forced recovery, a drain moved a full graph to cells that could not hold it

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** In the simulation. The surviving log had never seen an update of the graph, which went on from a checkpoint that filled four nodes.
A drain then moved it to three, where it should have been refused.

**Cause.** The leader moves a graph that has had no updates without having its cells count. It went by the log's count, which knew nothing of the checkpoint.
And until the first result after an adoption, the ledger's sizes are those of the old log.

**Fix.** An adopted checkpoint counts as at least one update, and a graph does not move before it has a result from it.

**Cost.** `saved_updates` is 1 and not 0 for such a graph.

**Test.** `edges_that_only_an_adopted_checkpoint_has_count_for_the_new_cells` in `sim/tests/moves/room.rs`, and `a_graph_stays_where_it_is_until_…` in `log/cluster-state/tests/cluster_state/adoption.rs`.
