# Heavy writes kept a backup over a slow link from ever ending, once the log was half full

**How it showed.** With a log of 2 MiB, a writer that kept it full, and a link of 240 kB/s, the command started again until its patience ran out.

**Cause.** The leader [holds the log](backup-is-outrun-by-the-log.md) for a backup only while writers can afford it. Holding it for longer would refuse their writes and claims.

**Fix.** On the third try, and every second one after it, the batch that is closed for the backup also ends in a checkpoint of each graph. Those are leased before they exist,
and copied once they are stable, so no log is needed. The leader first waits up to 8 s for pending checkpoints; a graph that still has one is copied by its log as before.
Meanwhile no new one begins: without that, three busy graphs were seldom all free at once, and the backup still failed.
Under manual batches it is a client's next close that gets the checkpoints.

**Cost.** One more checkpoint of each graph for such a try, and others are put off for up to 8 s, in which a full log stays full. `CloseForAll` on the wire, and `Closing` in the log, have one more field. A batch that is named with `--batch` is not helped:
once a newer checkpoint is stable it is out of reach, as the documents say.

**Test.** `test_a_backup_ends_although_the_log_has_no_room_to_wait_for_it` in `python/tests/test_whole_backups.py`, and
`a_backup_gets_checkpoints_at_its_batch_although_some_graph_always_has_one_pending` in `crates/sim/tests/graphs.rs`. There `a_backup_gets_checkpoints_at_its_batch_although_others_stay_pending_for_long` is expected to fail.
