# A graph that has lost its workers fills the log, and stops all others

> Area: betweenness, and graphs that fail. Status: fixed.

**How it showed.** Three of 18 nodes died with one small graph. Once the log was full, every other graph got 429.

**Cause.** Only a graph that had halted, or whose jobs are long by nature, was carried to the log's end.

**Fix.** [Any graph that holds a long log is carried](../carried-updates.md#any-graph-for-any-reason), and none may fill all of it.

**Cost.** A graph's writes wait at two thirds of the log's limit, and no longer at all of it.

**Test.** `a_graph_that_has_lost_its_workers_holds_back_only_its_own_writes` in the simulation, and `log/cluster-state/tests/cluster_state/shares.rs`.
