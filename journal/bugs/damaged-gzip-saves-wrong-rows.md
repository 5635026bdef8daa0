# `load` saved rows from a damaged gzip that the file never had

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** With one bit flipped, two of ten files gave wrong edges before the load failed, and its `--skip` advice kept them. A
tester found it, on real processes.

**Cause.** Rows were sent as they were inflated, and the checksum comes last.

**Fix.** The whole is inflated once before any row is read. A pipe is first copied to a temporary file, as it is for Parquet.

**Cost.** Gzip is inflated twice. From a pipe it needs temporary room for its compressed size, and no row is sent until the pipe ends. A
gzip that is cut off now gives no row, since damage can look the same.

**Test.** `test_no_row_of_a_damaged_gzip_is_saved` in `python/tests/test_commands.py`.
