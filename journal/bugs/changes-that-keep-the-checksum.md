# From-postgres had wrong edges or weights after changes that leave the checksum as it was

> Area: connectors and the chart. Status: fixed.

**How it showed.** Each of these left a wrong graph, and a connector that ran on. While it was away: the ends were shifted by `ALTER … USING`, a row was updated, and they were
shifted back; a partition with rows was attached, updated and detached; a new partition's weights were changed while it was unlogged, or detached. An `ALTER … USING` that only
permutes the ends did so too. And a snapshot saved the rows of a partition that was attached just before it.

**Cause.** An update that keeps its ends adds nothing to the checksum, and yet inserts its edge. The [stamp](rewritten-column.md) had no doubt about a partition that was newer than itself,
and was not looked at between an audit and the scan.

**Fix.** Wherever the table may have had other rows, the audit looks up the edge of every change that it reads ahead, and weights are copied again. That now includes a partition that only the
stream has seen, and a new one with rows that was not made as a partition or has another file. The scan compares stamps once it holds its locks.

**Cost.** A table with weights is also copied again when the type of an end is altered. A partition that is made apart, attached and written to between two looks costs an audit and that copy.
The position has a new field, which may be missing.

**Test.** `test_what_is_done_and_undone_while_it_is_away` and `test_a_snapshot_takes_no_rows_of_a_partition_that_is_only_visiting` in `python/tests/packaged/test_postgres_audits.py`.
