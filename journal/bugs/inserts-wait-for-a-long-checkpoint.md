# On half-full disks, a stream waited 14 s

> Area: the log, disks and recovery. Status: fixed.

**Found by** [a run at 2 billion edges](../where-the-time-goes.md#after-the-work-on-speed), once.

**How it showed.** Nine machines had all cells, and the one that we looked at had 11 of its 24 GiB in use. Results went on, but receipts took up to 14.7 s, until that disk fell to 6.6 GiB.

**Cause,** by the status and the sizes. Inserts must leave the next checkpoint's space, and jobs without updates had used up the rest. A checkpoint was ordered once unsaved updates had spoken for half of the *present* room.
Temporary files shrink that room itself, so they never set the rule off, and the checkpoint came only once a write waited.

**Fix.** The leader remembers the most room since the disks last brought a checkpoint about, and orders the next at half of that.

**Cost.** Whatever halves the room, also another program, brings one checkpoint of each graph. The run at 2 billion edges has not been repeated. A stream that fills the other half faster than a checkpoint is written still waits.

**Test.** `temporary_files_that_grow_without_updates_bring_a_checkpoint_while_inserts_still_have_room` in the cluster state.
