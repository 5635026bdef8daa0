# A mended graph's manual batches stayed unpublished if too many results were readable just then

> Area: betweenness, and graphs that fail. Status: fixed.

**How it showed.** In the ledger alone. The graph ran again while the results were at their cap, and got no job once they had expired.

**Cause.** The [owed close](mended-graph-waits-for-a-close.md) was tried only after a result or a move. The first close after a forced recovery was tried only once.

**Fix.** Both are tried after every entry, for as long as nobody has written to the open batch.

**Cost.** None.

**Test.** `a_graph_whose_job_waited_for_room_gets_a_job_for_the_manual_batches_that_it_missed` in `log/cluster-state/tests/cluster_state/migration.rs`.
