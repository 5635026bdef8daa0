# With many busy graphs on small nodes, all results stopped for half a minute or more

> Area: memory. Status: fixed.

**How it showed.** On 24 nodes of 24 MiB with 159 busy graphs, a claim waited 29.5 s, and the cluster was unhealthy with no fault. In the ledger's test, an update waited 34 s for its job
with 128 graphs, and 52 s with 256.

**Cause.** Jobs are spaced out by how many graphs are busy, and a graph counts as busy for 3 s after a close. With [the smaller cap on results](ledger-has-no-share.md), the pause for
over 63 graphs is longer than that. So they ceased to count, each had a job every 3 s, and at the cap nothing closed until the oldest results had expired.

**Fix.** Once half of the cap is taken, a close waits in proportion to the jobs that the last one gave out. That bounds a minute's results however the graphs are written to.

**Cost.** On the smallest nodes, 159 busy graphs get a result every 8.5 s, and 256 every 16 s. Nothing changes below half of the cap, or for manual batches.

**Test.** `many_busy_graphs_on_a_small_node_never_use_up_a_minutes_results` in the ledger.
