# From-postgres stood still for ever at a byte that is no UTF-8, in a column that it does not use

> Area: connectors and the chart. Status: fixed.

**How it showed.** In a database of SQL_ASCII or WIN1252, every session failed at the same row, also with `--rejects` and after the row was deleted.
The slot held the WAL back. A tester found it, on real processes.

**Cause.** The replication library asks for UTF-8, so the server converts every column of every change, and ends the stream at one that it cannot.

**Fix.** After that error, the connector asks for text as it is stored, until a session fails in another way. It then converts names and values itself, by the 128 characters
that it has the server convert. At first it converted nothing, as ids were ASCII. So a name such as `straße` still held the stream up, and with text ids, WIN1252's `Ã¼` was silently saved as `ü`.
Going back to the server's conversion at such an id was tried, and fails: a new session gets the last commit again, with its bad value.

Such a byte in an id also had each copy or audit of the table fail and begin again, for ever. That now ends the connector, with the byte's value.

An encoding such as EUC_JP at first had no such table, and an id that was not ASCII held the stream up there. Now the server tries every code of up to four bytes, in one block of PL/pgSQL.

**Cost.** One failed session at the first such value after each start.

**Test.** `test_text_that_is_no_utf_8_in_another_column_holds_nothing_up` and the four after it, in `python/tests/packaged/test_postgres.py`.
