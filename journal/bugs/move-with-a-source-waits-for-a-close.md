# A graph that a connector overloads does not move to another grid until the load eases

**How it showed.** By reading, and then in the ledger: with four jobs in flight and a source's request in the open batch, a move is declined. Without a source it begins.
The leader queues that many only while each batch is nearly full, at about 230,000 updates for a diagonal. It has not been seen on real nodes.

**Cause.** A move's first checkpoint must have the [positions](adoption-leaves-sources-behind.md) as of the last job. The move closes the open batch to know them, and cannot while the queue is full.

**Still open.** The ledger would have to keep one more copy of all positions, for which it has no room at its caps. The copy that it keeps for backups cannot serve, as each close would
then replace what a backup is about to ask for. Nothing is lost meanwhile. The leader tries again, and a graph that is full refuses inserts, so that its queue drains.

**Cost.** None.

**Test.** `a_graph_with_a_source_can_move_while_its_jobs_queue` in `log/cluster-state/tests/cluster_state/sources.rs` is expected to fail.
