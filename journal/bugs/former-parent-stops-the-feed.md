# From-postgres stopped, and said to drop the graph, when a former parent of its table was written

> Area: connectors and the chart. Status: fixed.

**How it showed.** The table was detached. Its former parent joined the publication seconds later, and got a row. The connector ended, though nothing
was lost. A tester found it, on real processes.

**Cause.** [An earlier fix](changes-published-as-a-parents.md) stops at a change of an ancestor, and read the ancestors once, at the start.

**Fix.** The connector looks at them every second. If they differ, it goes by the new ones in a new session. It first lets the stream reach that
moment, since a former parent's earlier changes may still be the table's, and lets a census end.
Commits that the server then sends again are not judged by the new ones. At first they were, and a tester showed that this stopped it for good.

**Within those seconds** a former parent's change still stopped it, and so did a new parent's if the table was attached while the connector was down. Now an ancestor's change only calls for an audit, as that of a lost partition does.
The checksum then says whether it was the table's. A change that Postgres has described by the table itself still stops it at once.

**Cost.** One more query a second, and a new session when the table is attached or detached. After such an audit, a table with weights is [copied again](../second-copies.md).

**Test.** `test_a_former_parent_may_join_the_publication` in `python/tests/packaged/test_postgres_partitions.py`, and the three after it.
