# A job that panicked took every graph down with it, for good

> Area: betweenness, and graphs that fail. Status: fixed.

**How it showed.** One graph's job hit a bug, and ended its node. Every replay did the same, and so did each node that was handed the cell.
The cluster could not be started again.

**Cause.** Any panic ended the process. That mends a node whose state is in doubt, but a job follows from the log, and so does its panic.

**Fix.** A panic in a cell's work is caught. The cell is replayed once, and after a second panic at the same job it stays stopped, with its view
still readable. Its node's pulse carries the error to the status. The leader then notes in the log that the graph has halted, so that
batches no longer wait for it, as they do for a lone matching and under manual batches, and a 429 names it. The note goes when the graph
publishes again. Its updates stay in the log, so a mended program simply replays them. Any other panic still ends the process.

**Cost.** Release builds now unwind, which alone made the code a third larger and took a busy node of 24 MiB to 25.0. So they also have one
codegen unit for each crate, which makes the build about a third slower, and a node near its cap unmaps the code that it has run so far. That node
now peaks at 21.7, against 22.8 before.
Pulses, the log's entries and the ledger each have a new field or kind.
Under manual batches a halted graph skips batches, so its results afterwards need not equal those of a run without the bug.

**Test.** `a_job_that_panics_stops_only_its_graph_and_a_mended_program_goes_on_from_it` and the two after it in `sim/tests/troubled`, with a planted
panic in betweenness and in the matching. `only_a_contained_panic_leaves_the_process_running` in `tools/roundhouse/src/system/panics.rs`.
