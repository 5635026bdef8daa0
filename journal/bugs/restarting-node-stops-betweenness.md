# One worker that kept restarting stopped betweenness for as long as it did so

> Area: betweenness, and graphs that fail. Status: fixed.

**How it showed.** One of five nodes restarted every 4 s. Betweenness published nothing in 100 s, although another worker was free.

**Cause.** A cell of betweenness has no twin, and each restart begins its job again. The node was never silent for long enough to lose the
cell, and it counted as caught up, as it had every published batch.

**Fix.** The leader remembers each node's last two restarts. If both fall within the running job of a cell without a twin, the cell is
started on another node and taken from that one. It can move back once the job has been published.

**Cost.** A node that restarts twice and is then sound loses what it had done of the job since.

**Test.** `a_cell_without_a_peer_replica_leaves_a_node_that_keeps_restarting_within_its_job` in `log/cluster-state/tests/cluster_state/placement.rs`.
