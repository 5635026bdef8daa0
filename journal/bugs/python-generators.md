# Python's `insert` returned a receipt and saved nothing

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** `client.insert("compat", {"src": map(hashed, loads), "dst": map(hashed, carriers)})` returned as if it had succeeded, and no edge was
saved. `delete` removed none. It took columns that can be read only once, and an id of 2⁶³ or more in each, as half of all hashes are.

**Cause.** Arrow takes Python's integers for signed ones. When that overflowed, the client went through the column again, and a generator was empty by then.

**Fix.** A column that is no array is made a list first.

**Cost.** None.

**Test.** `test_columns_that_can_be_read_only_once_lose_no_row` in `python/tests/test_tables.py`.
