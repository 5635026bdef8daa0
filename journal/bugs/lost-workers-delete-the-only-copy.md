# Workers that returned after a forced recovery deleted a graph's only copy

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** A graph of 24,000 edges was created while one log node was down. A recovery was forced from that node's log, with the graph's workers named as lost.
They returned unharmed, and deleted all its files. The status was healthy, and had no warning.

**Cause.** A worker takes any layout for dropped that the placement lacks, if its number is below the next one. A recovery skips numbers.

**Fix.** [The quarantine](../quarantine.md).

**Test.** `workers_that_return_with_a_graph_which_the_recovery_has_missed_keep_it_for_a_salvage` in `sim`.
