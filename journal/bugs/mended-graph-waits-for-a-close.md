# Under manual batches, a graph that had halted never published the batches that closed meanwhile

> Area: betweenness, and graphs that fail. Status: fixed.

**How it showed.** By reading, and then in the simulation with a planted panic. After a restart with a mended program the cluster said
`healthy`, but an update whose batch had long been closed was in no result until somebody closed another.

**Cause.** A close passes over a graph that has halted, so that it stops no other. Its updates wait for the next close, which only a client makes.

**Fix.** When such a graph publishes again, or ends the move in which it had halted, the ledger closes the open batch itself, provided that nobody has written to it.

**Cost.** A field in the ledger. That empty batch takes a number which no client asked for.

**Test.** `a_mended_graph_publishes_the_manual_batches_that_closed_without_it` in `sim/tests/troubled`, and
`a_graph_that_had_halted_at_the_end_of_its_move_…` in `log/cluster-state/tests/cluster_state/migration.rs`.
