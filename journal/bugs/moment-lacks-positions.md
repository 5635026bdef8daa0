# A moment between two of an archive's files lacked its connectors' positions

**How it showed.** A graph was restored at the batch before a mistake, and its connector refused to go on. Only the last batch of each file had positions.

**Cause.** The follower asked the cluster state, which knows only where each source stands now, and where it stood at one noted batch.

**Fix.** Each request in the log has its source's new position. The follower's feed now brings the last of those for each batch. A restore moves the last known positions on by them.
A request without updates may be missing. Its source then stands where it did before, and still has no update twice.

To keep each batch's positions in the cluster state would take 4 KiB for each source and batch. To close only one batch for each file would cost the graph its freshness.

**Cost.** One position for each batch in which a source has moved, before compression. A relay's feed has one more byte.

**What is left.** A carrier has only the updates of the requests that it [carries](../carried-updates.md). If the follower is so far behind that it reads one, those batches lack their positions as before, and the restore says so.

**Test.** `test_every_batch_has_the_positions_of_its_sources`.
