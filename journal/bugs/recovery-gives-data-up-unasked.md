# Two paths gave up saved updates without the operator's word

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** During a forced recovery, reads of one sector of the only long log failed for a minute. The recovery went on from the entries before it, and
20 of 30 acknowledged edges were gone although the disk worked again. And a cluster of one whose folder was an old copy wrote the next generation into its own
configuration, so a folder that was mounted by mistake became the truth.

**Cause.** After 30 s, an unreadable part counted as damage, and a forced recovery does without what damage took. The lone node's shortcut was made so that `up` would just work.

**Fix.** A forced generation does not begin while any log has an unreadable part that may hold more than the longest readable log, and no peer's cut is written over an unreadable one.
The lone node's shortcut is deleted: its own witness stops it, as it does a larger cluster. Without a leader, the status now has each log node's reason, and `up` fails with it.

We added no flag for giving a part up. Naming the node as lost does that, and so does a copy with zeros for the bad sector, which is plain damage.

The contract says that `command` runs a node on an older copy, and that the cluster heals by itself. A lone node on an old copy has lost acknowledged updates, so it cannot keep
both P1 and P8. It runs and answers 503, which keeps P1 within reach: the newer folder can still be put back.

**Cost.** A recovery also waits for an unreadable end of a log that another node has whole. Nobody can prove how far that end went.

**Test.** `a_forced_recovery_names_an_unreadable_part_…` and the two `an_operator_gives_…` in `testing/sim/tests/forced/survivors.rs`; `a_lone_node_uses_no_batch_again_on_an_old_copy_…` in `tools/roundhouse/tests/operate`.
