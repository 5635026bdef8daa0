# A checkpoint that does not fit twice is never given up

> Area: the log, disks and recovery. Status: open. Summary: A pending checkpoint that fits on no two nodes keeps its space until the disks get more

**Found by.** Reading the code, while mending [the case in which it fits twice](pending-checkpoint-holds-the-disks.md).

**How it would show.** The checkpoint stays pending, and the copies that did fit keep their space. Deletes get 429, and cells may fail for space. Enlarging the disks ends it, and so does a drop with a purge.

**Cause.** The leader keeps space for a checkpoint by the last one and the log since. Another program can take that space, and 0.4.0 kept none. [A large capacity](capacities-fill-the-disks.md) no longer can. Nothing but a forced recovery or an upgrade gives up a pending checkpoint.

**What a fix needs.** A command that gives it up, and a mark in the placement. Workers drop files only by rules that are safe on a placement of any age, and a replay would write the file again.
Late checkpoints, moves and restores must respect that mark. So must a forced recovery, which may adopt the very files that a worker with the old placement is removing. It has not been tried.
A try to do without it, by [keeping cells and third copies out of its way](handover-fills-short-disks.md), failed.

**Test.** `a_checkpoint_that_fits_nowhere_is_given_up` in the cluster state is expected to fail.
