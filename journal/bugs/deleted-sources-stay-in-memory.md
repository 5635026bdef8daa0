# Deleted sources stayed in the log nodes' memory, past any cap

> Area: moves, growth and room. Status: fixed.

**How it showed.** In a review. Each of 16 quiet graphs was given 128 sources with positions of 4 KiB, made a checkpoint, and had them deleted. Every log node grew by 0.6 MiB a graph,
and by 1.6 MiB while positions had a file of their own. Nothing stopped that short of 256 graphs. A worker also sends them all in the one answer that a forced recovery asks of it.

**Found by.** A reviewer who was trying to break an earlier fix.

**Cause.** The ledger and the first cell's file keep the positions as of a graph's latest checkpoint. The cap of 128 counts only living sources, and a deletion alone called for no new checkpoint.

**Fix.** A checkpoint is due once the latest has more than 4 KiB of deleted sources. With manual batches it comes with the graph's next job.

**Cost.** That checkpoint. Deleting a few sources with short positions causes none.

**Test.** `a_quiet_graph_does_not_keep_the_long_positions_of_deleted_sources` in `log/cluster-state/tests/cluster_state/log.rs`.
