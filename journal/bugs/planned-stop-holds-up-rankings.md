# A planned stop held up reads of betweenness, which the checker took for a gap in the matching

> Area: betweenness, and graphs that fail. Status: fixed.

**Found by** the checker's story `stalls`, on five nodes of 1 GiB.

**How it showed.** It saw no new matching for 1.07 s, from half a second after a node had stopped, where 0.5 s are allowed. Its record shows that batches closed every 30 ms all that time.
But one after the other, all of its readers had asked for the ranking of `routes`, and those reads took 1.2 to 1.7 s.

**Cause.** A node that is told to stop handed over only the cells of matchings, as other results have the time to start again. But readers need a cell too. A ranking needs every cell, and those of `routes` have one replica. So its reads waited until the leader had given the node up. The simulation shows that on small nodes too.

**Fix.** It also hands over the cells and relays of any other graph whose recent jobs took at most a second. The stop does not wait for a long job, which would only use up its 20 s.
Cells alone were not enough: a result came between the new copy's start and the stop, and the copy then had no relay to get that batch from.

The same story then passed on the same nodes, with a longest gap of 0.28 s.

**Cost.** Such a stop waits for one more replay, and the cell moves even if its node is back at once. Reads of a graph with long jobs still wait as after a crash.

**Test.** `a_rolling_restart_delays_no_read_of_a_small_graphs_ranking_by_half_a_second`.
