# From-postgres saved edges that the table never had, if one transaction altered it and wrote to it

> Area: connectors and the chart. Status: fixed.

**How it showed.** A transaction had the two ends trade names, updated the rows and gave the names back, while commits waited for a synchronous replica.
The reversed edges were saved before any audit.

**Cause.** A commit is streamed before others see it. So the look at the catalogue that guards the changes after an alteration could come too early. Only the drop of an index was waited for.

**Fix.** Before it looks, the connector waits for any transaction in its stream that still holds the table's lock for altering it. An audit that begins beside such a transaction vouches for no change.

**Cost.** The changes wait for as long as such a commit does. So a connector should not be the server's synchronous standby, as `synchronous_standby_names = '*'` may make it.
[If it is, it makes way](migration-waits-for-the-connector.md).

**Test.** `test_an_alteration_that_is_streamed_before_others_see_it` in `python/tests/packaged/test_postgres_ddl.py`.
