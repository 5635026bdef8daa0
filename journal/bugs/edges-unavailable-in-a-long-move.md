# A read of `edges` got 503 from a cluster with no fault, while its graph went by way of the disks

> Area: moves, growth and room. Status: fixed.

**How it showed.** In the simulation, with rounds of 2.5 s. Cells of gigabytes take as long to import. The contract gives a plain read 503 only
if the node cannot be sure of the batch.

**Cause.** No node has a matching's edges in memory between the old cells' end and the import's, and the read gave up after half a minute.

**Fix.** A read with `min_batch` may be told 503 once it has waited, and still is. A plain one goes on waiting
for as long as the leader says, every half minute, that all nodes are up and the graph has not halted.
Answering from the exports would take a pass over their files for each read, which is longest just where the import is.

**Cost.** Such a read can take as long as the import, so a client with a shorter timeout must still ask again.

**Test.** `a_read_of_edges_waits_for_a_move_that_takes_over_half_a_minute` in `crates/sim/tests/moves/readers.rs`.
