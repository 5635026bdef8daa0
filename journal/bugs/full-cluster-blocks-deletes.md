# Once the cluster was full, a connector was stuck even after its table was emptied

> Area: connectors and the chart. Status: fixed.

**How it showed.** The table was cut to ten rows, as the refusal advises. The graph stayed as it was, and the slot held WAL.

**Cause.** The deletes waited behind the insert that was refused.

**Fix.** After ten seconds of refusals the connector reads on. Whole transactions or records that only delete are sent first, without
moving the position, and cancel the waiting inserts before them. All else keeps its order. Both inward connectors share this.

At first every delete overtook, and a result could show a transaction's deletes without its inserts. A position in Postgres now also names
the commit up to which deletes have overtaken. A new session reads that far before it saves anything, so it brings no cancelled insert
back, and it notices a server that has lost those deletes.

**Cost.** While the cluster is full, transactions show out of their order, and after a crash those deletes are sent
again, to no effect. A transaction that both deletes and inserts makes no room. It takes up to 300 MB, by estimate. If two million updates come before the deletes that would help, only more room does.

**Test.** `test_deleting_rows_makes_room_in_a_full_cluster` in `python/tests/packaged/test_postgres_stops.py`, and
`deletes_that_overtake_leave_the_same_graph` in `crates/tools/connectors`. `test_postgres_full.py` has the transactions and the restarts.
