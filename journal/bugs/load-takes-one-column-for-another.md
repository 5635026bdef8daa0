# `load` took a carrier or a weight for a duration

> Area: backups, the commands and Python. Status: fixed.

- **Found by** a tester of the clients.
- **How it showed:** Under `op,load,carrier,weight`, the row `retire_right,12,40,` retired truck 12 for 40 ms. A block lasted as long as its weight.
- **Cause:** Where a column was missing, the number was taken from its place in the API's lines, whatever the header called that.
- **Fix:** Only lines without a header go by places. They may now have `@T` deadlines too.
- **Cost:** A file with a header needs the columns `capacity`, `owner` or `ttl_ms` for such ops, as in Python.
- **Test:** `under_a_header_no_column_stands_in_for_another`
