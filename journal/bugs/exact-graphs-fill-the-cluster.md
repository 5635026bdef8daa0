# Exact graphs filled a cluster with half as many edges

> Area: the matching. Status: fixed.

**How it showed.** Three nodes of 64 MiB took five graphs of 20,000 lone edges, and four without `compat` and `routes`. Release 0.3.0 took nearly ten.

**Cause.** A graph that left the exact method went to the widest grid, where it took 14 MB in place of 5.4 on one cell. And a creation that found no room asked no graph to yield.
The first guess was another: a graph yielded only if that alone gave the refused one more room. Mending just that gained 14,000 edges.

**Fix.** A graph that would not be large under the auction stays on one cell. Exact graphs yield for a creation too, and in a tight cluster even if no single one makes room.

**Test.** `a_cluster_holds_about_as_many_middling_graphs_as_without_the_exact_method`.
