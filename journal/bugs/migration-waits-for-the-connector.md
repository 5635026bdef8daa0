# A migration hung for good, with the table locked, if the server had made from-postgres its synchronous standby

> Area: connectors and the chart. Status: fixed in part.

**How it showed.** `synchronous_standby_names` matched the connector as well as a replica, as `'*'` does. A transaction that added a column and inserted a row never returned from its commit.

**Cause.** [The connector waits until others see such a transaction](alteration-streamed-before-it-shows.md), which waited until the connector confirmed it.

**Fix.** After a second the connector drops its stream, and waits without one. The server then takes the replica's word.
With no other standby the commit waits on, as every commit there does while the connector is down.

**Cost.** A new session after such a commit, if it takes over a second to be seen.

**Test.** `test_an_alteration_does_not_wait_for_a_connector_that_waits_for_it` in `python/tests/packaged/test_postgres_ddl.py`.
`test_a_migration_does_not_wait_for_the_connector_as_the_only_standby` is expected to fail.
