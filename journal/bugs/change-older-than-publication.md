# From-postgres never began if it made its publication during a transaction, and the slot was there already

> Area: connectors and the chart. Status: fixed.

**How it showed.** It said `publication "roundhouse_compat" does not exist` for ever, though that was there. A graph that is made again keeps its slot, and a user may make one by hand.

**Cause.** Postgres looks the publication up as of each change. A transaction that wrote before the publication was made, and committed after the first position, could never be sent.
Making a slot waits for such transactions, but nothing did if it was there.

**Fix.** The connector waits for the transactions that are older than the publication before it takes its first position.

**Cost.** One more such wait before the first snapshot.

**Test.** `test_an_old_slot_serves_a_publication_that_is_made_during_a_transaction` in `python/tests/packaged/test_postgres_ddl.py`.
