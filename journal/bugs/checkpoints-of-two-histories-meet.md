# After a run on old copies, cells of two histories met and their nodes crashed

**How it showed.** The log's three disks went back while a fourth node was away. With manual batches both sides came to checkpoints of the same batch. After the stop and the
forced recovery, a cell moved back to the fourth node and loaded its file. Three nodes of four then aborted.

**Cause.** A checkpoint's name is its layout, cell and batch, and nothing in it tells the two sides apart.

**Fix.** Such a recovery waits for all workers, and asks for their bookmarks. A node is of the other side if the log has lost its bookmark, or if it has a file beyond the log's open batch.
For each file of a stable checkpoint, only the best copies count: those of the log's side first, then sound ones, and then those on the nodes that the log lists for it.
The placement names those, and each worker moves all its others to [the quarantine](../quarantine.md), however late it starts. A salvage chooses by the same function.

A graph without its stable checkpoint no longer goes on from the other side's. It is stranded, and the status says so. A witness also removes no file until a leader has accepted its bookmark.

| other option | why not |
|---|---|
| use no file of the other side | a quiet graph's checkpoint may be from before the fork, and only on the nodes that were away |
| put the requests' fingerprint into every file and into the placement | it misses closes at other places, and files of format 16. [Timelines](../facts-and-timelines.md) do it properly |

**Left.** The other side's file is still taken if it has the very name and every copy of the log's side is lost too. It is also taken from a worker that [has no bookmark from after the fork](namesake-on-a-worker-that-is-no-witness.md), has nothing newer than the log, and is listed for that file.
A log that is still in format 16 at the recovery cannot tell the workers.

**Test.** `a_recovery_after_a_rollback_uses_no_checkpoint_of_the_other_side_…` and `a_witness_removes_nothing_…` in `sim`, and `after_a_rollback_a_graph_that_lacks_its_checkpoint_…` in `cluster-state`.
