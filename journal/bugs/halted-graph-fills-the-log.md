# A halted matching stopped all graphs' writes

> Area: betweenness, and graphs that fail. Status: fixed.

**Found by.** A reader of the documents, which admitted it.

**How it showed.** Once the log was full, every write got 429.

**Cause.** Only graphs with long jobs by nature had their updates carried forward, so the log could not be cut past those of a halted matching.

**Fix.** From format 16, a halted or stranded graph counts as slow. Its updates are carried, and only its own writes wait once they fill a quarter of
the log.

**Cost.** The halted graph's own writes get 429 sooner. It shares that quarter with graphs that are in a long job.

**Test.** `a_halted_graph_does_not_fill_the_log_for_the_others_and_keeps_its_updates` in `crates/testing/sim/tests/graphs/troubled/mod.rs`.
