# After a forced recovery, a connector applied records that its graph already had

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** On sixteen real nodes, a graph went on from a checkpoint with 43 records of a source, whose position said 21. The other 22 came a
second time. The graph went through states that the source never had, and an old `delete` ended a claim that had been granted since.

**Cause.** Positions are in the log and edges are in the checkpoints. A recovery from an older log took each from another time.

**Fix.** The positions are part of the first cell's checkpoint, and the entry that adopts it brings them back. The ledger keeps them from the entry that orders a checkpoint,
also for a layout that is being left. The job says whether there are any, and the copy that makes the file then asks the log nodes. Any of them can answer, with or without a leader.
The file is never made without them: if none answers for 30 s, it is fetched or replayed, as after a fault of the disk. A move or a late checkpoint of a graph with sources waits until its positions are known.
A recovery waits, and names the file, if it needs a checkpoint whose positions no node can read.

Two earlier fixes kept them in a note beside the file. A checkpoint lacked that if the log lost its leader just then, if the note could not be written or read, or if it was the first
with a source. Nor could a missing note be told from a graph without sources, so a deleted source came back.

A position could also stay *ahead* of its graph, which loses records. The log may end in a request and a close that were never committed,
and the checkpoint of that batch then lacks the request. So the checkpoint's positions also win if the log has others for a batch without a result.
The positions of the last manual batch get its new number too, as a move or a late checkpoint waited for a client's close without them.

**Cost.** One call for each checkpoint of a graph with sources, and for each late one. The ledger has one more copy of the positions, and two while a graph moves with a checkpoint pending.
A graph's only checkpoint, if its end is destroyed, holds up a forced recovery until the operator removes it. The formats of checkpoints, the ledger and the wire change. That of backups does not.

**Test.** All of `sim/tests/moves/sources.rs`, such as `a_source_goes_on_from_an_adopted_checkpoint_whose_positions_could_not_be_noted` and `a_source_goes_on_from_an_adopted_checkpoint_if_the_log_loses_its_leader_just_before`.
In `log/cluster-state/tests/cluster_state/sources.rs`, those from `a_position_that_was_never_committed_…` on. `any_order` checks that every checkpoint that is ordered has its positions.
