# After a restart, a betweenness of 800,000 routes took over 90 s to catch up where nodes share cores

> Area: betweenness, and graphs that fail. Status: fixed.

**How it showed.** `roundhouse-check run chaos --nodes 16 --seconds 40 --worlds 800000 --seed 1643 -- --checkpoint-every 1MiB` on three cores
was not healthy within 90 s. On a busy machine not even its first result came in that time.

**Cause.** After a restart, all is published only when the job that was running has been done again, and then one more for the updates that came
meanwhile. A job whose checkpoint was not yet stable makes a third. One job took 183 CPU-s on a fair machine, and over 230 on a busy one:

1. Its budget grew by a cell's whole share for every 50,000 edges, as if each cell had a core.
2. The budget took a visit to cost the same everywhere. In a small world most hops wait for main memory, and a visit took two to four times what it does on a map.
3. Each hop, there and back, read a label of 36 bytes. On shared cores those never stayed in the processor's cache.

**Fix.** The budget is four shares, where it was at least six, up to 1.4 million edges. From there it grows with the square of the edges. A hop that leads far away in the numbering counts as one more visit.
With those two the run still failed on the busy machine, at 70 s a job. So the search keeps distances apart from the rest of a label, goes back along a tape
of parents and not through the graph, and sorts its frontier in place of a heap. A job then took 20 to 25 s, and the slowest healing 59 s.
All of it still counts operations, so results depend on neither the machine nor the time.

**Cost.** Fewer samples, and so wider bounds, for graphs that do not contract. This one has about 200 sources in place of 1,200, and a bound of 0.10 beside a best
score of 0.57. On three cells the budget is up to a half less, and on twenty up to six sevenths, at 1.5 million edges. From 4.4 million edges, which a network
of 3 million depots has, twenty cells have what they had. Far hops took a third of this graph's sources, as they would on any cluster. On three nearly full nodes, two seeds now agree on [up to five in a hundred fewer](../earlier-figures.md#graphs-that-do-not-contract-and-full-clusters) of the top 1,000, and on far fewer in a grid or a ring. Sampled scores differ from those of earlier versions. Contraction is as it was.
Small graphs and maps have [since got their samples back](small-graphs-lost-their-samples.md).

The run failed again on a slower day, for want of [one job fewer](three-jobs-after-a-restart.md).

The work still grows with the graph, so millions of edges on a few shared cores take minutes to catch up.

**Test.** `the_work_of_a_job_follows_the_graph_and_not_the_cells` (`effort.rs`) and `a_job_on_a_middling_small_world_does_no_more_work_for_having_many_cells`
(`measures/betweenness/tests/plain.rs`). The run itself is `a_large_betweenness_catches_up_in_time_after_chaos`, which takes minutes and so is run by hand.
