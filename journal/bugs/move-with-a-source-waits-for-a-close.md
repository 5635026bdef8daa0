# A graph that a connector overloaded did not move to another grid until the load eased

> Area: moves, growth and room. Status: fixed.

**How it showed.** By reading, and then in the ledger: with four jobs in flight and a source's request in the open batch, a move is declined. Without a source it begins.
The leader queues that many only while each batch is nearly full, at about 230,000 updates for a diagonal. It has not been seen on real nodes.

**Cause.** A move's first checkpoint must have the [positions](adoption-leaves-sources-behind.md) as of the last job. The move closes the open batch to know them, and cannot while the queue is full.

**Fix.** The move ends the batch all the same, with a fifth job. The cap only bounds the queue, and the old layout gets no job after this one.
Keeping the positions of every job was weighed first. The cluster state has no room for another copy of them at its caps.

**Cost.** The old cells run one more job before they export.

**Test.** `a_graph_with_a_source_can_move_while_its_jobs_queue` in `log/cluster-state/tests/cluster_state/sources.rs`.
