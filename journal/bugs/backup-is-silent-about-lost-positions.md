# A backup of a named batch left out its sources' positions without a word

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** By reading. `backup --batch N` and its restore both ended as if all were there. A connector would then start afresh on the restored graph.

**Cause.** The log keeps a source's newest position, and that of one closed batch. For any other it knows none, and the backup took that for a graph without sources. Only the documents said so.

**Fix.** The manifest notes it, and both commands say it. The edges and claims of that batch are still worth having, so it is not refused.
A connector [now refuses](restore-without-positions-starts-afresh.md) to start afresh on such a graph.

**Cost.** An optional field in `backup.json`, which earlier programs ignore.

**Test.** `test_a_backup_of_a_batch_that_a_source_has_left_behind_says_so` in `python/tests/test_backups.py`.
