# On half-full disks, a stream waited 14 s

> Area: the log, disks and recovery. Status: open.

**Found by** [a run at 2 billion edges](../where-the-time-goes.md#after-the-work-on-speed), once.

**How it showed.** Nine machines had all cells, and the one that we looked at had 11 of its 24 GiB in use. Results went on, but receipts took up to 14.7 s, until that disk fell to 6.6 GiB.

**Cause,** by the status and the sizes. Inserts must leave the next checkpoint's space, and jobs without updates had used up the rest. A checkpoint was ordered only once a write waited.

**What a fix needs.** A checkpoint ordered before the room is gone. It has not been tried.

**Test.** None yet.
