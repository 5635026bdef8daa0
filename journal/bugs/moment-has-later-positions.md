# A restored moment has sources and positions of later batches

> Area: backups, the commands and Python. Status: fixed. Summary: A restored moment has sources and positions of later batches

**Found by** an outside test of the archive. Release 0.4.0 has it too.

**How it shows.** A source was forgotten and begun afresh, without any update. A restore of the batch before that had the new position, and gave no warning. The edges were right.

**Cause.** `positions_at` in `follow/rebuild.rs` preferred the positions of any later batch at which the graph was the same.

**Fix.** It takes the last known positions, moved on to the very batch. Another batch's will do only if that fails, and if no source is known to have moved between the two.
That alone would have made a position older than before if it had moved without updates, as an idle connector's does, since no feed has such a request. So from format 18 the cluster state keeps those moves too, beside
[the sources that come and go](moment-lacks-positions.md), and forgets them first. If a follower misses one, the source stands where it did before, and has no update twice.

**Cost.** With a connector that is idle, those 32 KiB of the cluster state are always in use. The archive has one more position for each batch with such a move.

**Test.** `test_no_batch_has_the_sources_of_a_later_one_without_updates` in `python/tests/test_archive_moments.py`.

**A gap in the fix.** An outside test let 32 KiB of sources come and go first. Those records never age, so every later move was dropped at once, and moments had older positions. Moves now keep 8 KiB of their own, which `neither_kind_of_turn_crowds_the_other_out` shows.
