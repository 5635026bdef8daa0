# The batch of a request that only moved a source was never published

> Area: the gateway and keys. Status: fixed.

**Found by** an outside test of the gateway.

**How it showed.** A read with that receipt's batch got 503 for as long as the graph was idle.

**Cause.** Such a request has no updates, so its graph wanted no job.

**Fix.** The leader gives a job to a graph whose source has a receipt for a later batch than its last job, at the pace of a graph that is only behind.

**Cost.** At most one empty job a second, while only positions move.

**Test.** `the_batch_of_a_request_that_only_moves_a_source_is_published`.
