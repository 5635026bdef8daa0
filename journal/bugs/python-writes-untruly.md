# Python's writes dropped input or reported untruly

> Area: backups, the commands and Python. Status: fixed.

- **Found by** a tester of the clients.
- **How it showed:** `resume()` forgot an insert with `create=`, an empty write gave batch 0, `saved_rows` counted merged rows, and `create=` dropped costs and directions. A mix of 20,000 updates got 413.
- **Cause:** Creating was not owed, and rows lost their origin before they were counted.
- **Fix:** The whole call is owed, and rows carry their directions and whether they are still the caller's. A mix that is too large in Arrow goes as CSV, since two requests would not be atomic.
- **Cost:** `saved_rows` may be None.
- **Test:** `python/tests/test_true_writes.py`
