# A small graph was not solved exactly beside thousands of closed carriers

> Area: the matching. Status: fixed. Summary: The auction's whole solve stopped when 4,096 carriers waited

**Who found it.** An outside test of the matching in release 0.4.0.

**How it showed.** A load had edges to 4,200 trucks of capacity 0. The graph of 4,203 edges kept one pair where two were possible.

**Cause.** A search of `flow.rs` stops when its queue is full, to bound its memory, and the job took that for the solution.

**Fix.** From format 18, the queue of a graph of up to 8,192 edges has no limit but that number. It may take 64 KiB more.

**Test.** `a_small_graph_is_solved_exactly_although_a_load_has_thousands_of_closed_carriers`.
