# A stranded graph stayed dead although its checkpoint had returned

> Area: the log, disks and recovery. Status: fixed.

**Found by** a tester of the operator's tools. Release 0.2.0 does the same.

**How it showed.** Three workers were named as lost in a recovery from an older log, and then returned unharmed. Reads stayed at 503, also after a second recovery.
The status advised a drop, although `salvage` gave all 60,000 edges.

**Cause.** The first recovery had given up that checkpoint's batch number, and no later one took a checkpoint with such a number.

**Fix.** A stranded graph has saved and published nothing since, so a second recovery may take it. The status and the manual name that and a salvage before the drop.

**What is left.** It takes that second recovery, as a graph can change its checkpoint only before any cell runs. To adopt one later has not been tried. The files of
layouts that the log never knew [go to the quarantine](lost-workers-delete-the-only-copy.md).

**Test.** `a_second_recovery_takes_a_stranded_graph_on_…` in `sim`.
