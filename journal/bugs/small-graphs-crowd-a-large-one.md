# Beside a few small graphs, three nodes held under 500,000 edges

> Area: moves, growth and room. Status: fixed.

**How it showed.** `roundhouse-check run full --nodes 3 --loads 3000 --rides` got 507 at about 440,000 edges of `compat`. Its floor was then lowered to 400,000, although the promise stayed.

**Cause.** Four graphs of about 10,000 edges took 4.3 to 5.2 MB each, most of it working memory. With spare room, that is a third of what three nodes of 64 MiB have. Only large graphs ever became lean.

**Fix.** When a large graph is full, its small neighbours become lean too, as the last resort before a 507. The floor is 500,000 again.
Graphs with costs stay as they are, as their results depend on their working memory. So do those with under a sixteenth of a node: without that rule, an empty one moved for nothing after a restart.

**Cost.** Those neighbours move once, and take more rounds to repair a very large change. Enough other graphs still leave `compat` less than 500,000 edges.

**Test.** `three_nodes_hold_half_a_million_edges_beside_small_graphs_and_their_backup_fits_an_equal_cluster` held 390,000 before.
