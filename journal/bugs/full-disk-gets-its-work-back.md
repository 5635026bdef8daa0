# A worker with a full disk stopped results every 15 s

> Area: the log, disks and recovery. Status: fixed.

**Found by.** A tester of the log and the disks.

**How it showed.** There were four gaps of up to 3 s in each minute.

**Cause.** Without work the disk had space again, so balance gave the node the only copy of a cell.

**Fix.** For 1, 4 and then 16 minutes after it was degraded, a node gains nothing by balance, and is the last choice for other work. A full quarantine
would also have kept three nodes unhealthy for that long.

**Cost.** The load stays uneven for that time, unless the node restarts.

**Test.** `a_node_whose_disk_has_failed_is_not_soon_relied_on_again` in `crates/testing/sim/tests/degraded.rs`.
