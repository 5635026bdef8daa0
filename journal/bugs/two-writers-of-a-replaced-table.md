# After a table was dropped, two to-postgres connectors wrote it, and a wrong pair stayed

> Area: connectors and the chart. Status: fixed.

**How it showed.** The table was dropped while one answer to the first connector was a second late. The standby made it anew and filled it.
The first then added a pair of an older batch, which stayed under every later one. A tester found it, on real processes.

**Cause.** The advisory lock is on the table's oid, writes go by its name, and the two were compared only between writes.

**Fix.** [Another fix](result-table-filled-during-a-restore.md) compares them within each write, which mends the case as it showed. Two
narrower ones were left, and were found by reading. A table that was replaced just after the lock was granted passed for the one that was
locked: the connector now asks for the lock again once it has noted the table's files. And a result without changes held no lock on the
table, so its label could land on a successor: each write now locks the table before it compares.

A tester found that `LOCK` fails on a foreign table, which so got no more results. The lock is now that of a `SELECT` of no rows.

**Cost.** One more statement for each write.

**Test.** `test_no_change_goes_to_a_table_that_has_replaced_its_own` and the three after it, in `python/tests/packaged/test_postgres.py`.
