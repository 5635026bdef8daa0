# After a forced recovery, a graph that had been moved or dropped took writes and never published

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** The surviving log was from before the move or the drop, or from the middle of the move. Writes got receipts, and no result came.

**Cause.** The workers had removed the checkpoint that this log named. A moved graph had newer ones, but on a layout that only the lost log described.
Nothing was done about a graph for which none was found.

**Fix.** The keepers of a moved graph's first cell note its layout on their disks. The recovery adds again the workers that joined in the lost history,
and gives the graph that layout and its newest whole checkpoint. It [tells an export from a checkpoint](export-adopted-as-checkpoint.md), which it used not to.
A graph with no checkpoint refuses updates and says why, no batch waits for it, and the status names it. It goes on by itself if a keeper comes back.
A dropped graph's data is gone, and an empty graph in its place would be a wrong answer.

**Cost.** A file `layouts`, synced on a few nodes for each move. Two more kinds of entry, a flag in the ledger, and a longer answer to `ListCheckpoints`.

**Test.** `a_graph_that_the_lost_history_has_moved_goes_on_from_its_new_cells`, `a_graph_that_the_lost_history_has_dropped_saves_nothing_and_says_why`
and `a_graph_whose_checkpoint_replicas_are_late_for_the_recovery_goes_on_once_they_are_back` in `sim`; the module `adoption` in `ledger`.
