# A stranded graph stayed dead although its checkpoint had returned

> Area: the log, disks and recovery. Status: fixed in part.

**Found by** a tester of the operator's tools. Release 0.2.0 does the same.

**How it showed.** Three workers were named as lost in a recovery from an older log, and then returned unharmed. Reads stayed at 503, also after a second recovery.
The status advised a drop, although `salvage` gave all 60,000 edges.

**Cause.** The first recovery had given up that checkpoint's batch number, and no later one took a checkpoint with such a number.

**Fix.** A stranded graph has saved and published nothing since, so a second recovery may take it. The status and the manual name that and a salvage before the drop.

**What is left.** It takes that second recovery, as a graph can change its checkpoint only before any cell runs. The files of
layouts that the log never knew [go to the quarantine](lost-workers-delete-the-only-copy.md).

**Adopting it while the cluster runs** was built (0ae8f2ed, on the branch `logs-attempts`). While a graph is stranded, the leader asks the workers every 3 s, adopts on a draft, and commits that under the same number.

| | result |
|---|---|
| at first | both cases were stranded again, and had no result 30 s later. The relays had gone past the old number, and so did not start again |
| with a rule that restarts them | 24 of 24 cases came to the right edges, and so did 24 with one node 200 ms away |
| beside 200 writes a second to another graph | 24 of 24, but 72 of 96 tries were declined, as no entry may come between a draft and its commit |

It was left out all the same, for three reasons that come from reading and were not shown in a run. A recovery that adopts a checkpoint also voids all tickets, and has the new ones say that a repeat may go unrecognised. This does not, so a running client could apply a write twice.
A cell that restarts before its relay can be sent the jobs that the adoption has skipped. And the entry is a whole recovery, without the checks of names, drops and restores that go with one.
A sound version needs an entry of its own, a new number for the layout, and new tickets. The bug costs only a second command, which the status names.

**Test.** `a_second_recovery_takes_a_stranded_graph_on_…` in `sim`. `a_stranded_graph_goes_on_as_soon_as_…` is expected to fail.
