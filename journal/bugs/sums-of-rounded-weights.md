# `sum` added up rounded weights

> Area: backups, the commands and Python. Status: fixed.

- **Found by** a tester of the clients.
- **How it showed:** With two decimals, four rows of 0.014 came to 0.04, and not 0.06, in `load` and in Python.
- **Cause:** Each row was rounded first.
- **Fix:** `load` carries what rounding has taken off a sum, to nine more places. Python adds decimals.
- **Cost:** `load` takes about 30 more bytes for each edge whose sum is not exact.
- **Test:** `a_sum_is_rounded_once`, `test_load_and_python_read_a_table_alike`
