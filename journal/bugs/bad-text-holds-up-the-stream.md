# From-postgres stood still for ever at a byte that is no UTF-8, in a column that it does not use

**How it showed.** In a database of SQL_ASCII or WIN1252, every session failed at the same row, also with `--rejects` and after the row was deleted.
The slot held the WAL back. A tester found it, on real processes.

**Cause.** The replication library asks for UTF-8, so the server converts every column of every change, and ends the stream at one that it cannot.

**Fix.** After that error, the connector asks for text as it is stored, until a session fails in another way. Ids and weights are ASCII in any
encoding.

**What is left.** The library's parser takes names only in UTF-8. So such a value still holds the stream up in a WIN1252 table that also
has a name that is not ASCII. That is why the connector does not always ask for text as it is stored.

**Cost.** One failed session at the first such value after each start.

**Test.** `test_text_that_is_no_utf_8_in_another_column_holds_nothing_up` in `python/tests/packaged/test_postgres.py`.
