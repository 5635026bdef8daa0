# A cluster that was written to gave no backup if the copy took over half a minute

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** Over a link on which the copy took 33 s, the command started again until its patience ran out. So would any
backup of some 200 million edges.

**Cause.** A checkpoint is due every 256 jobs, and the nodes then discarded the one that was being copied.

**Fix.** The command leases the checkpoints on all their keepers, and renews that every two seconds. A lease ends with the copy,
or a minute after its command was last heard. The log and the claims, which are not leased, are copied first and have the link to
themselves. A piece that fails is asked for again before its file is given up.

**Cost.** One more call between nodes, `Lease`. While a backup copies, a node's disk holds one more checkpoint, for at most eight
backups. The log was [seen to later](backup-is-outrun-by-the-log.md).

**Test.** `test_a_backup_outlasts_the_checkpoint_that_it_began_with` in `python/tests/test_whole_backups.py`.
