# A square sparse array took memory by its shape

> Area: backups, the commands and Python. Status: fixed.

- **Found by** a tester of the fixes to the tools.
- **How it showed:** `insert` of two entries took 2,369 MiB with 10^8 rows, and raised `MemoryError` with 2^41.
- **Cause:** The check for symmetry used SciPy's `!=`, which converts to CSR, with an offset for each row.
- **Fix:** The entries are sorted by row and by column, and the two orders are compared.
- **Cost:** Two sorts of the entries.
- **Test:** `test_a_sparse_array_takes_memory_by_its_entries`
