# Near the end of a load of routes on three nodes, a large insert got 429 for over 90 s

> Area: betweenness, and graphs that fail. Status: fixed.

**How it showed.** `roundhouse-check run full-of-routes --nodes 3 --seed 7133`, on three cores of a busy machine, twice in three runs.

**Cause.** A request that fits only without others' reservations waits for the running job and for the next. At 600,000 edges each took 45 to 50 s.
A step of a pair's search was charged the same in every graph, although in a large small world most steps wait for main memory.

**Fix.** The work that any graph gets is divided by one plus the share of its hops that lead far away in the numbering. The jobs of the load then took 20 to 30 s, and the
run passed, once. The work that a graph of over 1.4 million edges gets by its size is as it was.

**Cost.** Up to half of the pairs, and so a bound up to 1.4 times as wide, in small worlds of more than about 50,000 vertices and fewer than 1.4 million edges.
[The benchmarks](../earlier-figures.md#graphs-that-do-not-contract-and-full-clusters) have what that does to the ranking. The wait is still two jobs long, so cells that are starved of CPU can pass any limit.

**Test.** `pairs_pay_for_far_hops_unless_the_graph_is_large` (`effort.rs`) holds the budget. The run itself takes minutes, and is part of the checker's campaign.
