# From-postgres stopped, and said to drop the graph, when a former parent of its table was written

> Area: connectors and the chart. Status: fixed in part.

**How it showed.** The table was detached. Its former parent joined the publication seconds later, and got a row. The connector ended, though nothing
was lost. A tester found it, on real processes.

**Cause.** [An earlier fix](changes-published-as-a-parents.md) stops at a change of an ancestor, and read the ancestors once, at the start.

**Fix.** The connector looks at them every second. If they differ, it goes by the new ones in a new session. It first lets the stream reach that
moment, since a former parent's earlier changes may still be the table's, and lets a census end.
Commits that the server then sends again are not judged by the new ones. At first they were, and a tester showed that this stopped it for good.

**What is left.** A former parent that is published and written before that, which takes about two seconds and the stream's lag, still stops it.
Started again, it runs on. `test_a_former_parent_may_join_in_the_transaction_that_detaches_the_table` is expected to fail.
And a connector that is down while its table is attached does not know the earlier ancestors. If the new parent had been published and written since it stopped, it ends,
and a new start does not help. Before that earlier fix it went on, but it then also lost changes without a word.

**Cost.** One more query a second, and a new session when the table is attached or detached.

**Test.** `test_a_former_parent_may_join_the_publication` in `python/tests/packaged/test_postgres_partitions.py`, and the two after it.
