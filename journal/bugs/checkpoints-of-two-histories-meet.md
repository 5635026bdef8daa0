# After a run on old copies, cells of two histories met and their nodes crashed

> Area: the log, disks and recovery. Status: fixed in part.

**How it showed.** The log's three disks went back while a fourth node was away. With manual batches both sides came to checkpoints of the same batch. After the stop and the
forced recovery, a cell moved back to the fourth node and loaded its file. Three nodes of four then aborted.

**Cause.** A checkpoint's name is its layout, cell and batch, and nothing in it tells the two sides apart.

**Fix.** Each file says which entry has closed its job, and [is held against the log's timelines](../timelines.md). A worker loads, serves and removes only those of its placement's history.

A graph without its stable checkpoint no longer goes on from the other side's. It is stranded, and the status says so. A witness also removes no file until a leader has accepted its bookmark.

| other option | why not |
|---|---|
| use no file of the other side | a quiet graph's checkpoint may be from before the fork, and only on the nodes that were away |
| put the requests' fingerprint into every file and into the placement | it misses closes at other places |
| judge each node by its bookmark, and list in the placement the files that it may keep | Built first, and deleted. It took the other side's file if all own copies were lost, or if its worker had been stopped within seconds of the fork |

Files of formats before 17 have no position. One whose batch is after the log's own upgrade is therefore of another history, and is left out (`a_file_of_an_older_release_is_of_another_history_…` in `cluster-state`).

**Left.** Both sides may have run only in such formats. A file that is ahead of the log then has just the bytes that the log's own lost future would have left, had it been sent those requests.
Its hash of the requests cannot be checked, as the log lacks them. To refuse all such files would strand every graph in an ordinary recovery from an old release's log. So no rule can tell.
A salvage takes those from beside a lost bookmark last. `a_file_of_another_history_is_left_out_although_neither_has_positions` is expected to fail.

**Test.** Those in `disks/timelines.rs`, `a_recovery_after_a_rollback_uses_no_checkpoint_of_the_other_side_…` and `a_witness_removes_nothing_…` in `sim`, and `after_a_rollback_a_graph_that_lacks_its_checkpoint_…` in `cluster-state`.
