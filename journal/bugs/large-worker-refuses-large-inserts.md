# Beside a far larger worker, a graph of betweenness answered large requests with 507 though it was empty

> Area: betweenness, and graphs that fail. Status: fixed.

**How it showed.** Two nodes of 64 MiB and one of 256 GiB. A new graph refused 50,000 inserts as `full`, and took 20,000. Nothing is applied, and nothing is lost.

**Cause.** The [cap of 500 million edges](betweenness-counts-overflow.md) brought this in. The log counts bytes and not edges, and a gateway knows nothing of a graph's size.
So every insert reserves one 250-millionth of the largest worker on each cell, here 1,100 bytes, until its job ends. For the largest request that is a 2,500th
of that worker. It is 4% of one that is a hundred times smaller, and all of one that is 2,500 times smaller.

**Fix.** The log counts edges. Each result says how many more the graph may get, and every later update is taken for one. Memory is reserved only for what needs it.
The other options were weighed on paper:

| option | why not |
|---|---|
| Charge by the smallest worker | A graph whose cells all lie on large ones could then pass the cap. |
| Charge only what is settled, and not what is reserved | 256 manual batches in flight can hold more inserts than lie between the cap and the overflow. |
| Make cells for no more than a hundred times the smallest worker | The large worker could no longer be filled, and smaller requests would not help with that. |
| Let a reservation start to climb only after so many bytes | It would mend it, but a count would still pose as memory. |

**Cost.** One number in each result's entry. A graph that comes from 0.1.0 has no such cap until its first new result.

**Test.** `a_large_worker_keeps_no_large_request_out_of_a_graph_on_small_ones` (`measures/betweenness/src/room.rs`), and
`a_graph_takes_no_more_edges_than_its_measure_can_count_whatever_room_there_is` in the cluster state.
