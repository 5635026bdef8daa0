# A standby that led raised the format under a follower of 0.4.0

> Area: backups, the commands and Python. Status: fixed. Summary: the follower was shut out, the status had no warning, and the archive got a gap.

**How it showed.** An outside test of the upgrade found it, on four nodes. The standby ended up leading, and raised the format 30 s later. The old follower was shut out, the status was healthy, and batches 957 to 1425 could never be restored.

**Cause.** A follower of 0.4.0 reports only to the log nodes. The standby took it for dead, and the log noted that no archive follows.

**Fix.** In format 17 a log node passes each report on to a standby that leads. Two more ways led to the same end, and are shut too:

- A standby of 0.4.0 may have had the log note that nothing follows. So where there are standbys, a new leader listens for 4 s before it raises the format.
- A follower that was heard but lagged by 30 s did not count. Now only 30 s of silence end the wait.

**Cost.** Three small calls for each report while a standby leads in format 17. The format may rise 4 s later.

**Not mended.** A follower that is silent for 30 s during the upgrade is not waited for, and format 18's list of archives never learns of it, so the status stops warning of it. Not tried.

**Test.** The two in `crates/testing/sim/tests/graphs/old_follower.rs`.
