# From-postgres missed what a table did while it was unlogged, and the weights of a partition that was exchanged

> Area: connectors and the chart. Status: fixed.

**How it showed.** Under a publication for all tables, `SET UNLOGGED`, a change and `SET LOGGED` between two looks left a wrong graph. So did a partition
that was replaced by one with the same edges and other weights.

**Cause.** Only a new file shows the first, and only partitioned tables were watched for that. The second leaves the checksum of the ends as it was.

**Fix.** The [stamp](rewritten-column.md) has a version for the table and each partition. If one has gone or changed, the ends are audited and the weights are
copied again. They are also if the stream describes a partition that is no longer there. If the stamp changes before the first checksum, the connector begins at a later place.

**Cost.** The catalogue cannot tell this from `VACUUM FULL`, or from the drop of an empty partition. So those have the changes wait for an audit, and a
weighted table copied again, unless the table has no partitions and a publication names it, as the connector's own does. [The rows now decide](upkeep-starts-a-copy.md) on the copy.

**Test.** `test_a_table_that_was_unlogged_for_a_while` and `test_a_partition_that_is_exchanged_for_one_with_other_weights` in `python/tests/packaged/test_postgres_audits.py`.
