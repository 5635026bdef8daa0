# On a large grid of equal weights, `error_bound` is far above the best score (open)

> Area: betweenness, and graphs that fail. Status: open. Summary: On a large grid of equal weights, `error_bound` is far above the best score

**How it showed.** 1,000 × 1,000 on twelve nodes: a best score of 0.0015, and a bound of 0.065 from 108 sources. It now gets 64, for 0.11. The real error is a
small part of the score. The result is marked `rough`, so nothing is false, but no rank is proved.

**Cause.** A hundred sources miss a thirtieth of the vertices 3 times in 100. Such a part could give one vertex twice its share, so the bound
has a term of 7 / sources. Nothing that the search reports tells a grid from a graph with such a part.

**Tried.** Both were worked out on real draws from grids, in a program apart from the engine.

| 108 sources | side 250, best score 0.0060 | side 500, best score 0.0030 |
|---|--:|--:|
| the bound as it is | 0.066 | 0.065 |
| counting every path evenly, which halves that term | 0.057 | 0.058 |
| bounding the unseen sources by what the others saw of them as targets | 0.016 | 0.013 |

The first trades the term for scatter, as the neighbours of each source get large shares, and it spoils the ranking. The second rests on paths
being the same both ways. An unseen part of share p gives a vertex at most the mean, over sources, of the lesser of 2p and the share that the vertex
would get if paths were scaled from their other end. But that mean is about the score itself, and it is an estimate with its own scatter and its own
unseen term of 2p², which is 0.002. So it is four or five times tighter, and can never come under the best score, let alone the half that ends `rough`.
It would take a third sum in each label and two more for each vertex, in searches that are short of memory. We did not build it.

**Fix.** None. A bound of half the best score takes about 9,000 sources on this grid, which is over three hours of CPU for each result.

**Cost.** None.

**Test.** `the_bound_on_a_grid_of_equal_weights_is_below_the_best_score` (`measures/betweenness/tests/plain.rs`) is expected to fail.
