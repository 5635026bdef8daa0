# From-kafka dropped a change whose transaction was open at Debezium's snapshot

> Area: connectors and the chart. Status: fixed.

**How it showed.** A tester of the connectors took places and times from a real PostgreSQL with four writers. Deleted rows stayed in the graph, and could be claimed. No release has this bug.

**Cause.** Such a transaction is not in the snapshot, but its changes have a lesser place. If it also committed before the snapshot's time, they passed for repeats.

**Fix.** No change is a repeat by the moment of a snapshot's row. Unwrapped rows need not say whether they are of a snapshot, so each counts as one until its edge is first deleted.

**Cost.** Until then, repeats of an unwrapped row set its old weights again, and end at the right one.

**Test.** `edges_and_claims_are_the_tables_whatever_is_repeated` in `inward/table/tests.rs`, whose snapshot now has any place and time.
