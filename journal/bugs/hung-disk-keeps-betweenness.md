# A worker whose disk hangs keeps its cell of betweenness

> Area: the log, disks and recovery. Status: fixed. Summary: A worker whose disk hangs keeps its cell of betweenness

**Found by.** An outside test of the workers' files.

**How it showed.** All writes hung on a worker that had no cell of a matching. Its graph had no result for 170 s, and for two minutes the status was healthy.

**Cause.** The node looked for hung writes only during the steps of urgent graphs. Nor did it count the writes into the middle of a temporary file.

**Fix.** Each heartbeat looks whether the same write is still under way, whoever has begun it, and those writes count too.

**Cost.** Two atomic loads for each heartbeat.

**Test.** `a_cell_of_betweenness_leaves_a_node_whose_writes_hang` in the simulation.
