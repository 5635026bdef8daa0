# A cluster with enough memory would have acknowledged a graph of betweenness whose jobs overflow

> Area: betweenness, and graphs that fail. Status: fixed.

**How it showed.** By reading. Nobody has run a graph of that size.

**Cause.** A job numbers vertices and hops in 32 bits, and only memory limited a graph. The first count to overflow is the load of the ordering, which has
31 bits and takes one for each vertex and two for each edge: from 537 million edges at worst. Next are the mark on a search's tape, from 2^31 vertices, and
the starts of the lists, from 2^32 hops. The job would have panicked on every replay, or given wrong scores.

**Fix.** Each result tells the log how many edges are left of 500 million, and it answers 507 beyond those. At that size the other counts fit too: a distance is under 2^61,
a stratum's mass under 2^31, and a temporary file has under 2^32 pages. Degree counts in 64 bits.

At first every edge counted for one 500-millionth. But cells are made for the largest worker, so that filled smaller ones too soon. One worker of 64 GiB
beside others of 1 GiB would have cut a graph of twelve cells from 62 million edges to 8 million. Charging only the edges beyond 250 million
[kept large requests out](large-worker-refuses-large-inserts.md).

**Cost.** None.

**Test.** `no_memory_lets_a_graph_have_more_edges_than_its_counts_hold` (`measures/betweenness/src/room.rs`), for nodes of 64 MiB to 8 TiB, and
`a_large_worker_takes_no_room_from_a_graph_on_small_ones` beside it.
