# A forced recovery in the middle of a move by way of the disks lost the whole graph

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** The surviving log was from before the move. The graph then refused all updates for good, as no checkpoint of it was found.

**Cause.** Once the export was stable, the workers removed the old layout's last checkpoint. Until the new cells had imported the graph and saved their
first, there was only the export, from which a recovery cannot go on.

**Fix.** A layout that is being left keeps all its files until the move is over. It also keeps its note of who ran its cells: keepers that
restarted wrote one without that, which was of no use to a log that had never known the layout.

**Cost.** During such a move the disks hold that graph's old checkpoint as well as its export and its new checkpoint.

**Test.** `a_graph_whose_old_cells_have_stopped_goes_on_from_their_last_checkpoint` and `a_graph_goes_on_from_the_checkpoint_of_an_unknown_old_layout_whose_replicas_have_restarted` in `sim`.
