# On Postgres 18, from-postgres made the table's own updates and deletes fail

> Area: connectors and the chart. Status: fixed in part.

**Found by** a tester of the connectors.

**How it showed.** A table had a serial key and a generated column. The connector asked for `REPLICA IDENTITY FULL`, and created its publication. The server then refused each `UPDATE` and `DELETE`.

**Cause.** From version 18, a replica identity must have no generated column that is not published. A virtual one cannot be published at all.

**Fix.** For such a table the connector asks for an index on the ends as its identity, and creates no publication until it has that.

**Test.** `test_on_version_18_a_generated_column_is_not_published_with_the_full_identity`. It has also passed on a real server of that version.

**Cost.** One more index, and the ends must be `NOT NULL`. A publication that exists already is not judged.

**A column that is added later** did the same to a table that had been given `FULL` on the connector's advice. So on that version it now always asks for the index. `test_on_version_18_it_never_asks_for_the_full_identity` shows that, and `test_a_table_that_is_set_up_as_it_asks_may_gain_a_generated_column` on a real server.

**A table that has `FULL` already** is now refused at a feed's first start, unless another publication has it. Then the risk is not the connector's, and others may need that identity.

**What is left, and why no fix is possible.** The owner may set `FULL` later, and a feed of 0.4.0 may have it. The refusal is the server's, for as long as the publication exists. The connector's user may neither alter the table nor drop that, and to stop would not help.
It warns at each start, and logs an error once the column is there. `test_a_table_that_gets_the_full_identity_later_may_gain_a_generated_column` is expected to fail.
