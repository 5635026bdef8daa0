# A forced recovery threw away whole checkpoints, and with them acknowledged updates

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** On 16 nodes, the surviving log node had stopped while a graph had 100 edges. 6,000 more were acknowledged, and whole on 13 workers' disks.
The graph came back with 100, and nothing said so.

**Cause.** A graph looked for a later checkpoint only if the one that the log names was gone. A young graph names none, and an old disk still has its own.

**Fix.** Every graph adopts a whole checkpoint that is of no job in the log. The recovery waits while so many workers are silent or lost that they could have all
copies of one. Keepers now note every graph that a client has created, since the log's last entries may never have been committed, and their numbers given to others.

**Cost.** Creating a graph costs its three keepers a small synced file. A recovery waits for dead workers that were not named more often, and the status says so.

**Test.** `a_graph_that_the_log_has_no_checkpoint_of_…`, `a_graph_whose_old_checkpoint_is_still_there_goes_on_from_a_later_one` and `the_recovery_waits_for_enough_workers_…` in `sim/tests/adopted`.
