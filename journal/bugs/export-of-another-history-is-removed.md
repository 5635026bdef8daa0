# A worker removed a saved export of another history

> Area: the log, disks and recovery. Status: fixed.

**Found by** a review of [the quarantine](../quarantine.md).

**How it showed.** In the simulation, a cluster went back to old copies from before a move by way of the disks. A worker that came late with an export of that move removed it, as the other side had a later checkpoint.

**Cause.** An export has no position, so it always counted as the placement's own.

**Fix.** A worker already notes which way the log has gone. It now does so again at each such move, and an export counts as coming from that position. It is then a stray like any checkpoint: it stays, stops the cluster, and is copied at a recovery.
A position in the file would be exact, but would change its bytes, on which all replicas must agree.

**Cost.** One more small synced file on each worker for each such move. The note follows the export by a moment, and a crash in between leaves the older one.

**Test.** `a_worker_keeps_an_export_of_a_history_that_old_copies_have_displaced` in `sim`.
