# Sound checkpoints were given up for good after reads had failed

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** Reads failed for 8 s on the disk that three nodes shared. The cluster then stayed unhealthy until a restart.

**Cause.** A checkpoint that failed a check, for whatever reason, was forgotten. Only a start looked at the folder again.

**Fix.** Such a file is remembered, and checked again every 5 s until it passes or is replaced. It is also deleted once it is needless,
which a damaged one never was.

**Cost.** A damaged checkpoint that nobody can replace is read every 5 s.

**Test.** `checkpoints_count_again_once_they_can_be_read` and
`a_damaged_checkpoint_that_nobody_can_replace_is_removed_once_there_is_a_newer_one` in `sim`.
