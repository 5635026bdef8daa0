# A partition that was dropped left its edges in the graph, and one that was attached brought none

> Area: connectors and the chart. Status: fixed.

**How it showed.** from-postgres ran on with a lag of 0 after a partition was attached, detached, dropped or truncated. Loads that were gone
could be booked.

**Cause.** Postgres replicates none of those.

**Fix.** The position has a checksum of the rows' ends, which the stream keeps current. The table is summed again at each connection and
whenever its partitions or their files change, and a difference stops the connector for good. The catalogue alone would not do: it cannot tell a
`TRUNCATE` from a `VACUUM FULL`, nor whether a dropped partition was empty.

**Cost.** A partitioned table is read whole each time, beside the stream, and [later changes wait](changes-saved-after-a-partition-went.md) if rows may have come or gone.
A hash for each changed row.

**Test.** `python/tests/packaged/test_postgres_partitions.py`.
