# `history --from --to` was silent about a gap

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** An outside test of backups found it. It listed a load as granted and never ended, and warned of nothing.

**Cause.** It warned only of gaps between two spans that both overlapped the time.

**Fix.** It warns of every gap that overlaps the time, and of a time that begins before the archive or ends after it.

**Cost.** None.

**Test.** `test_history_warns_of_each_part_of_its_time_that_the_archive_lacks`.
