# A forced recovery purged a dropped graph whose files a silent worker had

> Area: the log, disks and recovery. Status: fixed.

**Found by** a tester of the operator's tools, by reading.

**How it showed.** In the simulation. Two of the three copies of a dropped graph's checkpoint were gone, and the worker with the third was down. After the recovery, `undrop` got 404.

**Cause.** A recovery waited for every silent worker before it stranded a graph, but not before it purged one.

**Fix.** It waits for both.

**Cost.** Such a recovery goes on only once the operator has started those workers, or named them as lost.

**Test.** `a_recovery_waits_for_the_only_worker_that_has_a_dropped_graphs_files` in `sim/tests/forced/undropped.rs`.
