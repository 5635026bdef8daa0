# A table that is attached or detached itself is copied again

> Area: connectors and the chart. Status: open. Summary: from-postgres copies a table with weights after it has been attached or detached

**Found by** an outside test of the connectors. Release 0.4.0 has it too.

**How it shows.** A client deletes an edge, and the fed table is then detached from its parent. No row has changed, but the edge is back, and can be claimed.

**Cause.** The version of each part, the table's own included, has that of its place in `pg_inherits`. So the table counts as a part that has gone.

**What a fix needs.** A stamp that tells the table's own moves from its partitions', and still matches those that are saved. It has not been tried.

**Test.** `test_attaching_the_table_itself_applies_no_row_again` in `python/tests/packaged/test_postgres_copies.py` is expected to fail.
