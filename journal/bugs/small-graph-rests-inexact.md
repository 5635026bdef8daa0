# A small graph with capacities is not called exact after a move (open)

> Area: the matching. Status: open. Summary: After a move, a graph of under 8,192 edges with capacities has `exact: false` until its next update

**Found by** an outside record of clients.

**How it shows.** The graph leaves the exact method for its quota, or spreads. Results of jobs without updates then have the best pairs, but `exact` is false and the bound is a little loose.
A client that waits for an exact result waits for the next update. So does one that waits on an empty graph with a `switch_cost` on the auction, under manual batches.

**Cause, by reading.** An import counts as rough only with costs or a switch cost above 0, and its prices do not prove the optimum where there are capacities. No fix was tried.

**Test.** `test_a_small_graph_with_capacities_stays_exact_after_a_move` is expected to fail, and does in about nine runs of ten.
