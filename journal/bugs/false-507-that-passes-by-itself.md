# A nearly full cluster answered 507, and later took the same insert though nothing was deleted

> Area: moves, growth and room. Status: fixed.

**How it showed.** Now and then in the checker's `great-batches`, at 96% full. That run could not be repeated at will. These two ways to it were found by reading.

**Cause.** A node that stood in for another counted as crowded only if it had two cells of one graph. With a cell of another graph it made the
cluster full, until that cell went home. And what a weighing had found stayed claimed only until the next weighing, whose margin may be smaller.

**Fix.** Any cell of another node's excuses a node for a minute, with 429. The most that any weighing has found stays claimed until something is deleted.

**Cost.** A cluster that is really full may answer 429 for a minute after a cell has moved.

**Test.** `a_node_that_stands_in_for_a_cell_of_another_graph_than_its_own_does_not_make_the_cluster_full` and
`what_was_refused_as_full_is_not_taken_after_a_usage_probe_with_a_smaller_margin` in the ledger.
A storm of deletes gives all its room back in its own job (`the_room_of_several_hundred_thousand_deletes_on_a_small_cluster_is_back_in_their_job` in the matching), so the
contract no longer excuses it. [So does a batch with inserts too](room-back-a-batch-late.md).
`nothing_that_was_refused_as_full_is_taken_while_nothing_is_deleted` holds the ledger to the checker's rule in 2,000 orders of inserts, weighings and closes.
