# Scores of edges were outside `error_bound`

> Area: betweenness, and graphs that fail. Status: fixed.

**Found by.** A tester of betweenness.

**How it showed.** In a star of 70,000 spokes, 13 to 230 listed edges were outside the bound in every result.

**Cause.** With `pairs` and `sources`, the bound came from the vertices alone. A star has one vertex with a variance, and 70,000 edges with as much each.
The bound also takes pairs to vary no more than independent ones. But two draws in a row took opposite halves of the line at both ends, which doubled the variance of a bridge between the halves.

**Fix.** From format 16, the union bound is over vertices and edges. Sources sum the squares of each edge. For pairs, the variance of an edge is taken as the largest that its score allows,
with more where one pair stands for several. So a revision keeps nothing new. The second ends of every 256 draws are shuffled. A contraction had its edges in the bound already.

**Cost.** The bound is wider where edges vary more than vertices. Sources take 4 more bytes a hop.

**Test.** `measures/betweenness/tests/coverage.rs` counts misses over many seeds for all three methods. `pairs_cover_the_spokes_of_a_large_star` missed in 10 of 10 without the fix. `the_pairs_that_cross_the_middle_vary_no_more_than_independent_ones` is for the draws.
