# A restart of Postgres made from-postgres insert every row again

> Area: connectors and the chart. Status: fixed in part.

**Found by** an outside test of the connectors.

**How it showed.** A load was booked, delivered and deleted by a client, while its row stayed. After `pg_ctl restart` its edge was back, and was booked again.

**Cause.** After a restart the server may be [an older copy with a slot made by hand](restore-with-slot-made-by-hand.md). If the rows' versions could not rule that out, the table was copied again.
They cannot if the last changes were deletes or were made under a savepoint, or if the user may read only single columns.

**Tried.** The position had the last 64 places that the slot had been told, and a slot at one of them led to no copy. That [let a lost weight go unnoticed](restored-slot-meets-an-old-place.md), so it was undone. [The options](../second-copies.md).

**Fix.** The doubt stays, and its remedy does no harm. The audit has shown that the table has the rows which the stream implies, so only weights can be wrong. Each row is looked up in the graph, and is saved only if the edge is there with another weight.

**Cost.** A request for each `src`, eight at a time, during which the changes wait.

**What is left.** Rows are still inserted if the graph cannot tell: if a row has ever been rejected, or [may have been](upgraded-feed-forgets-its-rejects.md), if no result shows the graph's last updates in 30 s, or if their `src` has over 10,000 edges.

**Test.** `test_a_restart_of_the_server_brings_no_edge_back_that_a_client_has_deleted` in `python/tests/packaged/test_postgres_copies.py`. Its case with a rejected row is expected to fail.
