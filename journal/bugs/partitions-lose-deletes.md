# A partitioned table lost every delete, after the statement that from-postgres had named

> Area: connectors and the chart. Status: fixed.

**How it showed.** The table had a key of its own. After `ALTER TABLE … REPLICA IDENTITY FULL` the connector was content, but deleted rows
stayed in the graph, and could be claimed.

**Cause.** That statement does not reach the partitions, which log only their own keys. Only the root was checked, and an old row that could
not be read was thrown away.

**Fix.** Every partition is checked, and the statement names all that need it. The stream describes a partition before its first change, so
the connector also knows how each was logged at the time. It stops at a change whose old ends may be missing. An old row whose true ends are
bad never had an edge, and is reported.

**Cost.** None.

**Test.** `test_every_partition_must_log_the_ends_of_its_old_rows` in `python/tests/packaged/test_postgres_stops.py`.
