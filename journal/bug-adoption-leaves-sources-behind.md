# After a forced recovery, a connector applied records that its graph already had

**How it showed.** On sixteen real nodes, a graph went on from a checkpoint with 43 records of a source, whose position said 21. The other 22 came a
second time. The graph went through states that the source never had, and an old `delete` ended a claim that had been granted since.

**Cause.** Positions are in the log and edges are in the checkpoints. A recovery from an older log took each from another time.

**Fix.** The ledger keeps the positions as of each graph's latest checkpoint. The keepers of the first cell ask for them and sync them to a file before they fetch that
checkpoint, and the entry that adopts it brings them back. A move or a late checkpoint of a graph with sources waits until its positions are known.
That alone left a quarter of a second in which a new checkpoint had no note, and one of nine recoveries of real nodes under load met it. So whoever makes the first cell's file
now notes them before it gives that its name.

**Still open.** It tries only once, for a second, since a fault in the note must not stop the log from being cut. So a checkpoint lacks it if the log loses its leader for good
just then, if the note cannot be written or read, or if it is the first with a source and the nodes stop before the board says so. The log's positions then stay, which repeats
records. To rule that out, the positions would have to travel with the job and be part of the checkpoint's file. That has not been tried.

A review found two ways in which a position could stay *ahead* of its graph, which loses records. The log may end in a request and a close that were never committed,
and the checkpoint of that batch then lacks the request. So the noted positions also win if the log has others for a batch without a result. And a checkpoint
of a later generation may come of a shorter log that never had the source. If it has no note, the sources are therefore forgotten. The positions of the last manual batch now
get its new number too, as a move or a late checkpoint waited for a client's close without them.

**Cost.** For a graph with sources, one call and one sync on three nodes for each checkpoint, and one more copy of the positions in the ledger. The formats of the folder and the wire change.

**Test.** `a_source_goes_on_from_where_the_adopted_checkpoint_ends` and `so_it_does_if_that_is_the_first_checkpoint_after_a_move` in `sim/tests/moves/sources.rs`,
and there `and_if_all_nodes_stop_just_as_that_is_made`. `and_if_its_positions_could_not_be_noted` is expected to fail.
The last three in `ledger/tests/ledger/sources.rs`.
