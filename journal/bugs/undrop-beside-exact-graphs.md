# An undrop got 507 although exact graphs could have made room

> Area: moves, growth and room. Status: fixed.

**How it showed.** On one node of 64 MiB, a graph of 24,000 lone edges was dropped, and another of that size was made. The first could not come back, although both fit if one has the auction.

**Cause.** A creation and an insert asked exact graphs to give up their method. An undrop only asked for second replicas and for other nodes.

**Fix.** It asks as a creation does, after those two.

**Test.** `an_exact_graph_gives_up_its_method_for_an_undrop`.
