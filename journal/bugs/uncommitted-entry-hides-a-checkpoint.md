# A forced recovery could miss a graph's checkpoint if the log ended in entries that were never committed

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** By reading, and then in the ledger and the simulation. A graph was stranded, or was gone if the lost history had created it. It needs a survivor that was deposed
as leader between appending a move, a creation or a close and committing it.

**Cause.** The lost history never had those entries. It went on with the old layout, or moved the graph at an earlier batch, and the ledger could adopt another layout's checkpoint
only after its own last job. Or it gave the entry's number to another graph, which could not have it while it was taken. And a graph came back only if its checkpoint was
after the log's open batch, and no graph of its name had a higher id.

**Fix.** A ledger cannot always tell what was never committed, so it takes nothing back (`log/cluster-state/src/recovery/tail.rs`).

- A layout without a checkpoint gets a fresh number if the workers' notes give its own to another graph. So a graph whose creation was never answered stays.
- A graph may adopt a checkpoint from before its last job, on any layout, and runs the later jobs there. That gives up a move, but no update. It is not done if one of those jobs
  would keep its number, as the lost history may have published it with other pairs. That job proves the move, so such a graph has lost its own checkpoint in some other way.
- A relay is fed, from each entry, only the requests of the number that its graph had then.
- A graph that the log has never had comes back with any checkpoint after the last result, and in place of a namesake that has no result.

A layout that has a checkpoint in this log keeps its number, since its files are named by that. [No other graph can have the same](two-recoveries-share-a-number.md).

**Cost.** One more kind of entry.

**Test.** `log/cluster-state/tests/cluster_state/tail.rs`; `an_uncommitted_move_does_not_hide_a_checkpoint_whose_result_the_log_has_missed` and `an_uncommitted_move_does_not_hide_a_new_graph_that_was_given_its_number` in `adoption.rs` beside it;
`a_graph_comes_back_although_the_log_…` and `a_close_that_was_never_committed_…` in `sim/tests/adopted`.
