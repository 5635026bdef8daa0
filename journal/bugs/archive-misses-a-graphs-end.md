# The archive missed the end of a dropped graph

> Area: requests and claims. Status: fixed in part.

**How it showed.** A graph was written to, dropped and purged at once. In 8 of 9 tries the archive lacked its last acknowledged updates, and knew of no gap. A graph that came and went between two rounds was not in it at all.
After a claim and a drop, `history` had the claim and not its grant, so it looked refused. And a follower ignored a SIGTERM for 5 s after it had noticed a forced recovery.

**Cause.** Only checkpoints waited for the archive. A purge took the graph's part of the log along, and a drop stopped the cells whose views have the changed pairs.
The follower took a graph that had vanished for one that was dropped at its last batch. Its signal handlers ended with each configuration.

**Fix.** While an archive follows, a drop begins a *farewell* (`graphs/farewell.rs`). The cells run on until the follower says that it has the last updates and results, or for 30 s. A purge in that time hides the graph, and takes effect at its end.
An undrop gives the follower 2 s, as it makes the earlier results unreadable.

The wait cannot be certain, so each loss is also named. The cluster state keeps the last batch of any purged graph, and a follower that has not come to it records a loss. So does one that has missed more drops of one graph than the eight that are listed, which used to leave it with two names.
`history` warns of updates that are later than its last result, whatever the reason.

| option, weighed on paper | why not |
|---|---|
| Have the purge's request wait | It would fail while a follower restarts. A repeated `DELETE ?purge=true` would then get 404, and leave the graph on the disks |
| Only record the loss | Dropping and purging at once is ordinary use, and would nearly always lose updates |
| Begin a new span at a loss | It gives up moments of all other graphs |
| Keep a record of each purged graph | It would name the graph, but needs a cap, and then the same single number for what is beyond it |

**Cost.** With an archive, a dropped graph's room comes back about a second later. Under manual batches it waits for the next close, for up to 30 s.

**Tests.** `python/tests/test_archive_ends.py`.

## After a restart, and after a bulk load

Two cases were left, in which a graph was purged at once although its follower was less than 30 s behind.

- Log nodes that had restarted knew of no archive until its follower reached them. The log now notes whether one follows. A leader that has heard of none then waits for it for 30 s, with its cuts too.
- While writers had lately wanted room, a follower over 2 s behind did not count. But those may have been the dropped graph's own. Now only writers that want room after the drop end the wait.

**What is left.** A follower that is 30 s behind is given up, and so is one that is 5 s behind while writers want room. To wait longer would stop the cluster's writes, which the archive must never do. That loss is named.

**Tests.** `test_a_graph_that_is_purged_just_after_a_restart_waits_for_the_archive`, and `a_dropped_graph_waits_for_a_lagging_archive_…` in `sequencer`.
`test_an_end_that_the_cluster_could_not_keep_is_named` had used the first case to cause a loss, and now waits for a lag of 30 s.

The test `test_an_end_that_the_cluster_could_not_keep_is_named` shows what remains of this among [the known issues](../../docs/known-issues.md).
