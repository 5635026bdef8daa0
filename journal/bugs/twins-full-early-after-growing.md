# Three nodes with twins did not hold 500,000 edges if the cluster had begun with another size

> Area: moves, growth and room. Status: fixed.

**How it showed.** By reading, and then in the test: with `--twins on`, a cluster that had grown from one node or been drained to three had the room that
[was too little](twins-full-early.md) for one that began as three.

**Cause.** The 7 MiB that such nodes get went by the founders.

**Fix.** They go to the log nodes of every cluster that asks for replicas. One that has twins only by default gives them up below eight nodes.

**Cost.** Those nodes can come as near to their cap in a cluster of 1, or of 4 to 15, as in one of three.

**Test.** `three_nodes_with_replicas_hold_half_a_million_edges_whether_they_began_as_one_or_as_more` in `node/node/tests/capacity.rs`.
