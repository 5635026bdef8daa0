# A restored moment has sources and positions of later batches

> Area: backups, the commands and Python. Status: open. Summary: A restored moment has sources and positions of later batches

**Found by** an outside test of the archive. Release 0.4.0 has it too.

**How it shows.** A source was forgotten and begun afresh, without any update. A restore of the batch before that had the new position, and gave no warning. The edges were right.

**Cause.** `positions_at` in `follow/rebuild.rs` prefers the positions of any later batch at which the graph was the same.

**What a fix needs.** It should prefer those that it has moved on to the very batch, since the archive now has every turn. That has not been tried.

**Test.** None yet.
