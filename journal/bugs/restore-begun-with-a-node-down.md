# A restore that had found a node down did not fit once the node was back

> Area: backups, the commands and Python. Status: fixed in part.

**How it showed.** The backup of a full cluster was restored into its equal just after a worker had been killed. That failed while it created the graphs.
With the worker back, `--again` failed too, in both of two clusters.

**Cause.** The first graphs had been given other nodes' room in place of the lost one's, and the second run left them there.

**Fix.** If any graph is missing, those that are still empty are dropped and laid out anew. What is still open: once the worker has been down for
15 s, the restore fills the graphs one by one on the others. That is right if they fit there, which cannot be known beforehand. If they do not, `--again`
leaves them where they are, as it must drop nothing that holds edges, and they may not fit although the worker is back.

**Cost.** None.
[Since then](first-graphs-are-not-laid-out.md), a restore that finds a worker silent waits those 15 s before it drops anything.

**Test.** `test_a_graph_that_an_earlier_restore_has_left_empty_is_laid_out_anew` in `python/tests/test_whole_backups.py`.
`the_graphs_of_a_full_cluster_fit_an_equal_one_if_they_cannot_be_put_where_they_were` in `crates/sim/tests/moves/room.rs` is expected to fail.
