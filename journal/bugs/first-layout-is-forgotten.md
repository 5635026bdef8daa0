# After a forced recovery, a graph that the cluster began with was stranded beside its whole checkpoint

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** In the simulation. A first recovery kept a log from before `compat` had moved, and a second kept the log that had the move. By reading, a log that ends in
a drop, or in the move of an empty graph, which was never committed lost the graph's data too.

**Cause.** Keepers noted every layout but those that the cluster began with, as every log was thought to have these. One that has left them has forgotten them.

**Fix.** Keepers note these too.

**Cost.** One more small file is synced at the start of each node that keeps a first cell of such a graph.

**Test.** `a_graph_goes_back_to_the_layout_that_the_cluster_began_with` in `sim/tests/adopted`.
