# Two equal clusters gave different results once a graph had moved

> Area: moves, growth and room. Status: fixed.

**How it showed.** Two clusters with one seed and manual batches moved a graph after the same batch to the same grid. Their pairs then differed.

**Cause.** The new layout's seed was drawn from the leader's count of calls.

**Fix.** With manual batches it follows from the graph's last seed, and so from the cluster's secret one. Without them, where batches
end differs from run to run anyway, and the seed stays one that nobody can foresee even if the cluster's is known.

**Cost.** With manual batches, betweenness too must be counted before it moves, as whoever knows the seed can choose ids for the next.

**Test.** `equal_clusters_move_to_equal_layouts_whatever_the_timing_and_others_do_not` in `crates/sim/tests/moves/room.rs`.
