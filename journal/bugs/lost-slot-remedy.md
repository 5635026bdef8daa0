# The remedy that from-postgres named for a lost slot never worked

> Area: connectors and the chart. Status: fixed.

**How it showed.** The user dropped the graph and made it again, as told, and got the same message and an empty graph each time.

**Cause.** A slot that existed was kept, even if it had lost its WAL.

**Fix.** A connector without a position drops such a slot, and makes a new one.

**Cost.** None.

**Test.** `test_a_new_graph_gets_a_new_slot_if_the_old_one_lost_its_wal` in `python/tests/packaged/test_postgres_stops.py`.
