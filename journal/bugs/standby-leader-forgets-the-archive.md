# A standby that led the log knew nothing of the archive

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** An outside test of backups found it. After one failover the archive got gaps and lost the ends of purged graphs, and the status had no lag.

**Cause.** The follower reported only to nodes with the role `log`.

**Fix.** It reports to the leader too, and may read the log from that. A leader counts an archive's silence only from the start of its own tenure, since a standby hears nothing in between.

**Cost.** After a failover, a dead archive is waited for up to 30 s anew.

**Test.** `test_a_standby_that_leads_hears_of_the_archive`.
