# From-postgres kept an old weight after the two ends had traded names for one update

> Area: connectors and the chart. Status: fixed.

**Found by** a test of the connectors' fixes, before any release had it.

**How it showed.** The update of (1, 2) was read as one of (2, 1). That row was updated later, and (1, 2) kept its old weight.

**Cause.** [The audit](grant-starts-a-copy.md) looks up each edge's last change. The later one cleared the only suspect.

**Fix.** If names may have been traded, the audit also compares where each change has its columns with where the table has them. Any difference leads to a copy.

**Cost.** A grant on several columns still leads to a copy if changes are waiting, and either an earlier column has just been dropped or the publication chooses its columns.

**Test.** `test_ends_that_trade_names_leave_no_wrong_weight_although_the_reverse_row_is_updated` in `python/tests/packaged/test_postgres_ddl.py`.
