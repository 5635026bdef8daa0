# Python's `saved_rows` was untrue with `repeats=`

> Area: backups, the commands and Python. Status: fixed.

**Found by** a tester of the clients.

**How it showed.** A table without any repeat was refused part way. Going on from `saved_rows` lost one to three rows.

**Cause.** Arrow's grouping reorders a few rows. The client took an unchanged number of rows for an unchanged order.

**Fix.** If nothing is merged, the caller's rows are sent as they are.

**Cost.** None.

**Test.** `test_rows_that_are_counted_as_the_callers_are_in_their_order`.
