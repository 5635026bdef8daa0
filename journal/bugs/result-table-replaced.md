# To-postgres left its table without most pairs after that was truncated, or restored from a dump

> Area: connectors and the chart. Status: fixed.

**How it showed.** After `TRUNCATE pairs`, only new pairs were written, while `roundhouse_results` named each batch as if the table had all of it.

**Cause.** The check of each second showed only that the connection had lasted. A write noticed a change only if it met one of the rows.

**Fix.** The check compares the numbers and files of the table and of its partitions with those of the session's start. A partitioned table has no file
of its own, so a first fix missed its `TRUNCATE`. A difference begins a new session, which reads the table and writes what it lacks.
Single rows that somebody else changes are still noticed only when a write meets them, or at the next connection: the table belongs to the connector.

**Cost.** The table is also read once after `VACUUM FULL`.

**Test.** `test_it_fills_a_table_again_that_was_emptied_or_restored_from_a_dump` in `python/tests/packaged/test_postgres.py`.
