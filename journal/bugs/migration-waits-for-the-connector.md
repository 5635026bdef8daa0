# A migration hung for good, with the table locked, if the server had made from-postgres its synchronous standby

> Area: connectors and the chart. Status: fixed.

**How it showed.** `synchronous_standby_names` matched the connector as well as a replica, as `'*'` does. A transaction that added a column and inserted a row never returned from its commit.

**Cause.** [The connector waits until others see such a transaction](alteration-streamed-before-it-shows.md), which waited until the connector confirmed it.

**Fix.** After a second the connector drops its stream, and waits without one. The server then takes the replica's word.
That left a server with no other standby, and one whose commits stood still with the cluster. So the connector now refuses to stream while that setting matches its name. It asks at its start and every second.
It cannot stream and stay out of the count: `*` matches any name, and only a stream that reports its place advances the slot.

**Cost.** A new session after such a commit, if it takes over a second to be seen. A server with `*` must name its replicas.

**Test.** `test_an_alteration_does_not_wait_for_a_connector_that_waits_for_it` in `python/tests/packaged/test_postgres_ddl.py`.
`test_it_refuses_to_be_a_synchronous_standby` is beside it.
