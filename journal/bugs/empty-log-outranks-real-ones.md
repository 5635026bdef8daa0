# A log without a beginning outranked the real ones

> Area: the log, disks and recovery. Status: fixed.

**Found by** an outside test of the log.

**How it showed.** All log nodes started on empty disks, elected a leader, and were rightly kept from founding a cluster. If their term then was the higher, a forced recovery went on from
their log, and overwrote the standby's and any real disk that had been put back. If it was the lower, they no longer counted as emptied, and the cluster went on from a stale standby unasked.

**Cause.** A log without a name fitted every history, and logs were ranked by their last ids.

**Fix.** Such a log is a *stray* if a founded log is there that does not begin with it (`history::is_stray`). `vetted` puts an empty disk's report in its place before anything is ranked, its node drops it,
and a founded log lets Raft hear no leader or candidate that has no command. The first leader of a group now draws a timeline too, so its entries never pass for the real log's first ones.

Ranking by `has_beginning` first was the obvious fix, and is not enough: openraft compares last ids by itself, so the stray would still win the election. The ten comparisons are now one function, `rule::longest`.
To ask the witnesses before the first election would not help with folders that 0.4.0 has left, nor while the witnesses are away.

A second hole was beside it. A log that had missed a forced recovery went into the quarantine only if it had been cut, and Raft overwrote any other. `give_up_if_outlived` now keeps every log that has
entries which the new generation lacks, and no longer sets aside one that is provably a beginning of it.

**Cost.** About ten bytes for each entry of a cluster's first term. A recovery may now leave a quarantine with a deposed leader's last entries, which were never acknowledged.

**Test.** `crates/testing/sim/tests/disks/emptied.rs`, and `a_late_log_with_entries_that_a_recovery_has_gone_on_without_is_not_overwritten`.
The longer entries moved the fixed offsets of `a_damaged_log_is_mended_by_a_node_that_has_a_bad_sector_in_another_entry` into the damaged entry itself, so it now finds its places in the file.
