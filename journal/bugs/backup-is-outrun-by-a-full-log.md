# Heavy writes kept a backup over a slow link from ever ending, once the log was half full

> Area: backups, the commands and Python. Status: fixed in part.

**How it showed.** With a log of 2 MiB, a writer that kept it full, and a link of 240 kB/s, the command started again until its patience ran out.

**Cause.** The leader [holds the log](backup-is-outrun-by-the-log.md) for a backup only while writers can afford it. Holding it for longer would refuse their writes and claims.

**Fix.** On the third try, and every second one after it, the batch that is closed for the backup also ends in a checkpoint of each graph. Those are leased before they exist,
and copied once they are stable, so no log is needed. The leader first waits for pending checkpoints, which costs writers little, as the log is not cut before those are stable either.
Only a graph with long jobs is given up after 8 s, and copied by its log. That is carried forward, so it is held however full the log is.
Meanwhile no new one begins: without that, three busy graphs were seldom all free at once, and the backup still failed.
Under manual batches it is a client's next close that gets the checkpoints.

**Cost.** One more checkpoint of each graph for such a try, and others are put off until the pending ones are stable, while a full log stays full. `CloseForAll` on the wire, and `Closing` in the log, have one more field. A batch that is named with `--batch` is not helped:
once a newer checkpoint is stable it is out of reach, as the documents say.

**Test.** `test_a_backup_ends_although_the_log_has_no_room_to_wait_for_it` in `python/tests/test_whole_backups.py`, and
`a_backup_gets_checkpoints_at_its_batch_although_some_graph_always_has_one_pending` in `crates/sim/tests/graphs.rs`. The one after it has checkpoints that take over 8 s.

**Left.** If manual batches are closed twelve times as fast as they are published, a pending checkpoint lies minutes back in the queue, and the patience runs out. So it would
for the batch's result. No checkpoint of a batch can be made before the batches ahead of it, and the only other way is to hold a full log, which refuses writes. `a_backup_gets_checkpoints_at_its_batch_although_manual_batches_pile_up` is expected to fail.
