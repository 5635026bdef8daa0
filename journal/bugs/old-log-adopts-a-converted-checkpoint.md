# A log of 0.1.0 could not go on from checkpoints that were made after the upgrade

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** By reading. An operator who puts back a copy of the log from before an upgrade, and forces a recovery, has a log of the old format beside checkpoints of the new.

**Cause.** The recovery adopts those, and the upgrade that follows has every cell converted. The conversion reads only the cells of 0.1.0.

**Fix.** The file says which release wrote it, and a cell loads a later one as it is. Backups, salvages and the measuring of adopted checkpoints ask the file too.

**Test.** `a_forced_recovery_from_a_released_log_adopts_checkpoints_from_after_the_upgrade`.
