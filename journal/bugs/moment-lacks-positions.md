# A moment between two of an archive's files lacked its connectors' positions

> Area: requests and claims. Status: fixed in part.

**How it showed.** A graph was restored at the batch before a mistake, and its connector refused to go on. Only the last batch of each file had positions.

**Cause.** The follower asked the cluster state, which knows only where each source stands now, and where it stood at one noted batch.

**Fix.** Each request in the log has its source's new position. The follower's feed now brings the last of those for each batch. A restore moves the last known positions on by them.
Requests without updates are left out, as the log does not note whether they were refused. Such a source stands where it did before, and still has no update twice.
But a restore creates sources in that way, and a connector that found none would begin afresh. So the sources must be just those that the file's last batch has, less those that later updates create.

To keep each batch's positions in the cluster state would take 4 KiB for each source and batch. To close only one batch for each file would cost the graph its freshness.

**Cost.** One position for each batch in which a source has moved, before compression. A relay's feed has one more byte.

**A follower that was far behind** read [carriers](../carried-updates.md), which had only updates. From format 18 they have the requests' positions too, and are larger by those.

**Sources that come and go without updates** are in no feed. From format 18 the cluster state keeps the last 32 KiB of those, each as of its batch's end, and lists them with the batches.
To put such requests into the feed was weighed on paper. A graph's log is only freed by a checkpoint, which needs a job, so each would have to count as an update, and hold a manual batch open.

**What is left.** If more than that come between two of the follower's rounds, the batches of that file lack their positions, and the restore says so. Any bound leaves this, as a client can create and delete sources without end, and to refuse it would have an archive stop writes.

**Test.** `test_every_batch_has_the_positions_of_its_sources`, and the one after it. `a_carrier_keeps_how_its_requests_have_moved_their_sources`.
`test_every_batch_has_the_sources_that_come_and_go_without_updates` is expected to fail with 36 KB of positions.
