# To-postgres kept the stale pairs that a restore had copied into the table that it had just made again

> Area: connectors and the chart. Status: fixed.

**How it showed.** `pg_restore --clean` of 600 tables dropped the result table, and the connector made and filled it anew before the restore came to
that. The restore copied the dump's rows on top. They stayed under every later batch, with a carrier twice. A tester found it, on real processes.

**Cause.** [The check](result-table-filled-during-a-restore.md) went by the table's files and its key, and a copy changes neither.

**Fix.** The check also counts the rows, within a write's transaction and between writes. If they are not as many as the connector has left there,
a new session compares the table with the result. That covers `pg_restore --data-only` too.

**What is left.** The rows are there from their commit until the next count. The count has since become a checksum, which also shows an `UPDATE`, [of the batch too](edited-batches-stay.md).

**Cost.** A count reads the whole table. So the next one waits ten times as long as it took, but 20 s at most: a tester showed that a wait for a lock otherwise put it off for long.
The connector's role must now see every row that it writes, also of a ranking.

**Test.** `test_it_removes_rows_that_a_restore_has_copied_into_its_table` in `python/tests/packaged/test_postgres.py`, and the one after it.
