# Two inserts took minutes, where ranking the graph anew took two seconds

> Area: betweenness, and graphs that fail. Status: fixed.

**Found by.** A tester of betweenness.

**How it showed.** Two roads joined two depots to a small town. After 125 s there was no result, and the cluster was unhealthy.

**Cause.** A revision limited the number of stale pairs, but not their cost. Their number had been chosen while each took a few steps, and now each took thousands.

**Fix.** From format 16, it counts its steps and transfers, and gives up at the work that two cells may spend on new pairs. The job then draws a sample that fits the new graph.

**Cost.** A revision that is given up makes its job about three times as long as a new sample alone.

**Test.** `roads_that_make_pairs_far_dearer_end_the_revision` (`measures/betweenness/tests/revised.rs`).
