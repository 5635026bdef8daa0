# From-postgres lost the changes of a partition while its parent was in the publication

> Area: connectors and the chart. Status: fixed.

**How it showed.** The table that was fed was one partition. Its parent joined the publication and left it again between two looks. The graph lacked
all changes from that time, and the connector ran on. A tester found it, on real processes.

**Cause.** With `publish_via_partition_root` those changes come as the parent's, and the connector passed over those of other tables. The catalogue
was as before afterwards.

**Fix.** A change or a `TRUNCATE` of an ancestor stops the connector, as does another table's change that Postgres has described by this one. The
table's own `TRUNCATE` is not sent at all in that time, so a table that is a partition now has its rows summed, like a partitioned one.

**Cost.** Such a table is read whole at each connection, and when it gets a new file. An ancestor's change [now calls for an audit](former-parent-stops-the-feed.md) instead.

**Test.** `test_changes_that_were_published_as_a_parents_stop_it` in `python/tests/packaged/test_postgres_partitions.py`.
