# The batch of a request that only moved a source was never published

> Area: the gateway and keys. Status: fixed.

**Found by** an outside test of the gateway.

**How it showed.** A read with that receipt's batch got 503 for as long as the graph was idle.

**Cause.** Such a request has no updates, so its graph wanted no job.

**Fix.** The leader gives a job to a graph whose source has a receipt for a later batch than its last job, at the pace of a graph that is only behind.

**Cost.** At most one empty job a second, while only positions move.

**A mistake in that fix,** found by an outside test of the fix. `from-postgres` and `to-postgres` on one database never came to rest. Each result was labelled there, that moved the WAL, and the new position got a result.
A request may now say that nobody will wait for its batch, and the connectors' do. From format 18 the log keeps that with the position. `a_position_gets_a_job_unless_nobody_will_wait_for_its_batch` shows it.

| other option | why not |
|---|---|
| A job only while a reader waits | The sink always waits for the next batch, and that is the receipt's |
| The sink labels no result without changes | Whoever waits for the label to reach the newest batch would wait for ever |
| The source saves no small step | The slot would lag behind an idle database |

The `from-postgres` of 0.4.0 does not say it, so that loop runs until it is upgraded too.

**Test.** `the_batch_of_a_request_that_only_moves_a_source_is_published`.
