# A moment lost a source without the promised warning

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** An outside test of backups found it. The source had been forgotten after the graph's last update.

**Cause.** A restore took later positions whenever no update lay between.

**Fix.** Those count only if they have every source that the updates up to the batch have moved. Otherwise the command warns.

**Cost.** None.

**Test.** `test_a_source_that_was_forgotten_later_is_restored_or_warned_of`.
