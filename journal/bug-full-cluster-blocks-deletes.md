# Once the cluster was full, a connector was stuck even after its table was emptied

**How it showed.** The table was cut to ten rows, as the refusal advises. The graph stayed as it was, and the slot held WAL.

**Cause.** The deletes waited behind the insert that was refused.

**Fix.** After ten seconds of refusals the connector reads on. Deletes are sent at once, without moving the position, and cancel the waiting
inserts before them. All else keeps its order. Both inward connectors share this.

**Cost.** While the cluster is full, a result may show a transaction's deletes without its inserts, and after a crash those deletes are sent
again, to no effect. It takes up to 200 MB. If two million updates come before the deletes that would help, only more room does.

**Test.** `test_deleting_rows_makes_room_in_a_full_cluster` in `python/tests/packaged/test_postgres_stops.py`, and
`deletes_that_overtake_leave_the_same_graph` in `crates/connectors`.
