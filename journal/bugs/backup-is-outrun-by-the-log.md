# A cluster that was written to faster than a backup's link could carry gave no backup

> Area: backups, the commands and Python. Status: fixed in part.

**How it showed.** Over a link of 240 kB/s, beside a writer of some megabytes a second, the command started again and again. It was never
wrong: its parts are checked against the digests, and its claims against their count.

**Cause.** The log since the checkpoint was not leased, and the next checkpoint cut it. A graph whose log had been copied went on following it,
and so could be cut off too. The result was asked for only afterwards, when it might be past its minute. And a call for the log got three seconds,
however many shared the link.

**Fix.** From its second try on, the command has one batch closed for all its graphs, and copies the log only so far. Meanwhile the leader makes no
newer checkpoint of theirs stable. That keeps the log, and the claims too, since views forget only at a further checkpoint. The results are asked
for while the log is copied. A call that gets no answer in time is given twice as long.

**Cost.** A call, `HoldLog`. While it holds, and for ten seconds more, the log grows and a replay takes longer. Writers come first: the hold is
ignored once the log is half full, or an insert needs the room that a checkpoint frees, and [the next try does without the log](backup-is-outrun-by-a-full-log.md).

**Test.** `test_a_backup_ends_although_the_log_grows_faster_than_it_can_be_copied` in `python/tests/test_whole_backups.py`.
