# From-postgres kept the edge of a row whose delete had waited for a replica during the copy

> Area: connectors and the chart. Status: fixed.

**Found by** an outside test of the connectors.

**How it showed.** The table had 400,000 rows and the graph 400,001 edges, without a word. The deleted offer could be booked.

**Cause.** Behind a copy, the connector asks the table whether a deleted row is back, so that an old delete ends no newer claim. A commit that waits for a synchronous replica is streamed, but others do not see it yet.
So the question found the very row that was being deleted. Only the like question for undirected graphs waited for the commit.

**Fix.** One wait now comes before both.

**Cost.** One query for each request until the stream has passed the copy. Meanwhile the feed waits for the replica, as the commit does.

**Test.** `test_a_delete_that_waits_for_a_replica_during_the_copy_takes_its_edge` in `python/tests/packaged/test_postgres_copies.py`.
