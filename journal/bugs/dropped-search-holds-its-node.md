# After a graph was dropped during a long search, its node started nothing else for minutes

> Area: betweenness, and graphs that fail. Status: fixed.

**How it showed.** A dense graph of 4,096 vertices was dropped during its exact job. A new graph on the same node then waited 115 s for its
first result. A drain, or taking over a dead node's cells, would have waited in the same way.

**Cause.** A node that stops a cell waits for its memory before it starts another. A search is one step on another thread, and nothing could end it.

**Fix.** Stopping a cell abandons its job's `Scratch`. Every read and write of a temporary file then fails, and so does `ensure_wanted`, which
betweenness calls before each source, pair and region. The step ends as it does when the disk fails. The node still waits for the
memory, as the new cells may have been given it, but now only for one such piece of work or one sort of the edges.

**Cost.** None that shows: one atomic load for each sample.

**Test.** `the_job_of_a_dropped_graph_is_told_to_end` in `sim/tests/troubled`, and
`every_way_of_searching_asks_before_each_sample_whether_it_is_wanted_and_stops_if_not` in `measures/betweenness/tests/failing_disk.rs`.
