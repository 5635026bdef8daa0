# A graph of over 4,096 vertices stopped for good when its last open edge went

> Area: betweenness, and graphs that fail. Status: fixed.

**How it showed.** An outside test of betweenness found it. Every cell panicked with a division by zero, also after a restart. Later writes were acknowledged and never published.

**Cause.** The estimate of what one source costs counts hops and kept vertices. Without an open edge there are none.

**Fix.** The estimate is at least 1. That alone would have made the job quadratic, so it goes with [the next fix](lone-vertices-make-a-job-quadratic.md). Only jobs that panicked change, so it holds in format 17 too, and a halted graph goes on once its nodes have the new program.

**Cost.** None.

**Test.** `a_large_graph_has_results_after_its_last_open_edge_has_gone`.
