# Small graphs were not solved exactly

> Area: the matching. Status: fixed.

**Found by** a tester of the matching.

**How it showed.** Three edges swapped a cost of 11 for one of 95. With 9,000 capacities, 300 edges had 0.87 of the best.

**Cause.** After the solver, the auction went on with prices in a stale scale, and its worse cut was published. Capacities counted towards the 8,192, even without edges.

**Fix.** A small graph's job publishes the solution, proved by the solver's own prices, and runs no auction. Only edges count, and idle capacities are not gathered.

**Cost.** None seen.

**Test.** `every_result_of_a_small_graph_is_the_best_with_costs_idle_jobs_and_capacities`.

**Afterwards.** A tester of this fix found that the batch which takes a graph under 8,192 edges did not keep to the switch cost.
Its job begins as an auction, and cells note that cut as published before the totals tell them the new size. The solver then favoured those pairs.
A small cell now remembers the mates that a job has replaced. The test is `the_batch_that_makes_a_graph_small_keeps_to_the_switch_cost`.

A later tester found such a batch not solved at all, after 150,000 deletes on one node. The totals still counted the deleted vertices, which seemed too many to gather.
A small graph is now always gathered, and the solver counts for itself. The test is `the_batch_that_makes_a_graph_small_is_solved_exactly_although_…`.
