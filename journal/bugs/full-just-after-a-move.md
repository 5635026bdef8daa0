# A cluster that had just grown said that it was full for two seconds, which ended a load

> Area: moves, growth and room. Status: fixed.

**How it showed.** Three full nodes of 32 MiB got three more. At 300,000 edges inserts got 507 for 2.5 s, and were then taken up to 435,000.

**Cause.** The old cells filled the first nodes, so the new ones began two to a node. When the move ended, so did its excuse, before the leader had spread them out.
[A move for balance](full-after-add-says-wait.md) excused the node that got the cell, but not the full one that it was leaving.

**Fix.** The end of a move gives the same excuse to each node that has at least two more of the graph's cells than some other worker: 429 for 5 s, and for up to a minute while cells are on their way.

**Cost.** If those cells cannot spread, the 507 comes that much later. The same requests are applied as before, so no format changes.

**Test.** `a_node_that_a_move_has_left_with_more_than_its_share_of_cells_makes_the_cluster_full_only_after_a_while` in `crates/log/cluster-state/tests/cluster_state/migration.rs`.
