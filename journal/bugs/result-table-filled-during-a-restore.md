# To-postgres kept stale and doubled pairs after a dump was restored, and then stood still

> Area: connectors and the chart. Status: fixed.

**How it showed.** While `psql` restored a dump of several tables, the connector filled the new, empty one. The dump's rows came on top, the key could
not be added, and the table had a carrier twice under each later batch. Once a doubled pair left the matching, every session failed. A tester found
it, on real processes.

**Cause.** A dump makes its tables, copies the rows, and adds the keys last. [The check](result-table-replaced.md) saw the new table, but not the
copy.

**Fix.** The connector writes only while the table, or each of its partitions, has a unique index on its ids. It looks at that and at the files within
each write's transaction too, so no write goes to a table that has just taken the place of its own.

**What is left.** Rows that others copy into a table that has its key, as `pg_restore --data-only` does, needed
[another fix](restore-adds-rows-to-the-result-table.md).

**Cost.** Two more queries for each write. A table without a key, be it made by hand or left by this bug, is refused at the start, with the remedy.

**Test.** `test_it_leaves_a_table_alone_until_its_restore_has_ended` in `python/tests/packaged/test_postgres.py`.
