# From-postgres could keep a wrong edge, or lack one, if a partition moved a second time during an audit

> Area: connectors and the chart. Status: fixed.

**How it showed.** A partition with a row was attached, the row was deleted and inserted again, and the partition was detached. It was attached once more between the
audit's census and its lookups, and the edge was saved. The other way round, an edge that the table had was deleted. If the partition then moves back, the checksum is right,
and no later audit looks at that edge.

**Cause.** The census and the lookups are two statements, and nothing showed that they had seen the same partitions. The look at the catalogue before each save used to
catch a partition that had not yet moved back. [Saving the changes from before an audit without that look](altered-table-starves-the-feed.md) took that away.

**Fix.** An audit notes the partitions that have any pages, with their versions, before its census. After each lookup, and while that still has its lock, they must be
the same. Otherwise the session begins again, with nothing saved. An audit that has no census vouches for no change if any rows may have moved meanwhile.

**Cost.** Changes wait for as long as a partition with rows moves or gets a new file, or one gets its first row, during every audit. Empty ones may come and go.

**Test.** `test_a_partition_that_moves_again_during_an_audit` in `python/tests/packaged/test_postgres_ddl.py`.
