# A write for one name landed in a graph that had been brought back under another

> Area: requests and claims. Status: fixed.

**Found by** the testers of the gateway, of the operator's tools and of recorded runs.

**How it showed.** `berlin` was dropped and made again, and the old one came back by `undrop --as berlin-old`. A write to `berlin` at a gateway that had missed all that got 200, and went to `berlin-old`.
So did a claim, and one load had two owners.

**Cause.** A request named only a layout, and the log asked only whether that was live. Before `undrop`, a dropped layout never lived again.

**Fix.** An id identifies a graph for good, and a name holds for one *life*, which an undrop begins. A request names the life in which its gateway found the graph, and the log refuses it in any other.
A gateway that hears of a new life ends the readers and followers of the old one. A new layout number at each undrop would have done too, but the checkpoints' files are named by it.

**Cost.** A byte or a few in each request, from format 16. A cluster that still has a node of 0.2.0 behaves as that release did.

**Test.** `a_gateway_that_missed_an_undrop_neither_writes_nor_reads_the_graph_by_its_old_name` in `sim/tests/graphs/dropped.rs`. Also `roundhouse-sim --undrops`, and the checker's story `stragglers`.
