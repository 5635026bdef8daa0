# While a dense graph of betweenness was loaded, every second result took four times as long

**How it showed.** 2.5 million edges among 4,096 vertices, and 10,000 lone edges, on one node of a busy machine. Jobs took 6 to 10 CPU-s, and in between 25 and 39, as on `c43bc34`.
The last result came over a minute after the last write. That kept the reproductions of [a drop](bug-dropped-search-holds-its-node.md) and of [two long jobs](bug-two-long-jobs-hold-up-a-third.md) from getting past their set-up.

**Cause.** Whenever a quarter of the edges had changed, the job ordered the vertices and contracted the regions, only to find that nearly all of the graph was left.

**Fix.** No new contraction is tried on a graph with 50 edges or more for each vertex. A map has two or three.

**Cost.** A graph that dense which would have contracted well, such as a chain of large cliques, is now searched as it is, with fewer samples. Its bound allows for that.
An older job on a dense graph would replay to another summary.

**Test.** `no_time_is_lost_in_trying_to_contract_a_dense_graph` (`betweenness/tests/plain.rs`).
