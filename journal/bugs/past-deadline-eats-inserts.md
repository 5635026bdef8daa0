# A deadline that had passed swallowed the inserts after it

> Area: requests and claims. Status: fixed.

**Found by** a tester of the connectors.

**How it showed.** `from-kafka` was down for seconds. Offers that were made after a `block`, `retire_left` or `expire_left` had run out were lost.

**Cause.** A fixed time that had passed was kept like any other until the next batch, and the connector put the later offers into the same one.

**Fix.** From format 16, a block or retirement whose time has passed bars nothing. A cell learns a job's format only after its updates,
so the rule is a bit in the update that tells the time. Backups and salvages get it with the log.

An expiry still acts at the start of the next batch. Acting at once was considered, but a client that sends `expire_left` before the load's
edges would then keep them for good if it is a moment late. Only a record's timestamp tells the two cases apart. So `from-kafka` waits for the batch
to end before a record that names the vertex and was written after its expiry.

**Cost.** One wait for a batch at each such record. Under manual batches, that is [a wait for the operator](manual-batch-clears-a-later-offer.md).

**Test.** `a_bar_whose_fixed_time_has_passed_…` and `only_a_record_for_the_same_vertex_from_after_its_expiry_begins_a_batch`.
