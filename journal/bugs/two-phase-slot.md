# From-postgres stood still at a prepared transaction, if its slot had been made for two phases

> Area: connectors and the chart. Status: fixed.

**How it showed.** The slot was made by hand, with `two_phase`. After a `PREPARE TRANSACTION` the connector tried again for ever, and the graph got no further change.

**Cause.** Such a slot sends a transaction when it is prepared, whatever the client asks for. The connector knows only those that are sent at their commit.

**Fix.** It refuses such a slot before it saves anything. With any other, prepared transactions are followed as before.

**Cost.** None.

**Test.** `test_it_refuses_a_slot_that_sends_prepared_transactions` in `python/tests/packaged/test_postgres_stops.py`.
