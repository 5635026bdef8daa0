# A ranking of edges that was only noise had `rough: false`

> Area: betweenness, and graphs that fail. Status: fixed.

**Found by.** A tester of betweenness.

**How it showed.** `betweenness/edges` of a star had a bound of 4.4 times its best score, and no mark.

**Cause.** A result had one flag, by its best vertex.

**Fix.** The gateway reads the first page of the ranking before it writes the head of its answer, and judges by the first score. [The status warns too](rough-edges-bring-no-warning.md).

**Cost.** None.

**Test.** `the_edges_of_a_star_are_rough_although_its_hub_stands_out` (`tests/contract/routes.rs`).
