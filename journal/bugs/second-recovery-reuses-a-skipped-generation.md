# Two forced recoveries after a lost restore used the same batch numbers

> Area: the log, disks and recovery. Status: fixed.

**Found by** a tester of [the fix](recovery-after-a-lost-restore.md) that caused it. It was never released.

**How it showed.** A log node missed a restore, and a recovery was forced twice from copies of its log. Both published batch 2000000000004, with different results.

**Cause.** The first recovery skipped a generation for the restore's era, and the workers then replaced that note with the recovery's own. The second
looked only for restores, and counted two recoveries from its log.

**Fix.** A recovery goes on above every noted era, by one generation for each recovery since that.

The tester also read that a checkpoint just after an upgrade could be marked from a placement without the upgrade's era. It now waits for that placement. No test shows this.

**Cost.** None.

**Test.** `recoveries_from_one_log_share_no_number_although_only_the_first_has_seen_a_lost_restore` in `crates/log/cluster-state/tests/cluster_state/restore.rs`.
