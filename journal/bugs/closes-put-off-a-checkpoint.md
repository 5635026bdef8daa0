# Behind a long queue of manual batches, a write got 429 for minutes

> Area: moves, growth and room. Status: no promise is broken, and it stays.

**How it showed.** The simulation's `--dispatchers` seeds 25089, 26779 and 28539 end with "a request is never saved". Each has manual batches, 150 ms a round,
and a client that closes about three batches for each one that can be published, for as long as any write is refused. With twenty times the patience all three pass,
in 500 to 700 simulated seconds.

**Cause.** The write waits for a checkpoint, to cut the log, or for the result of inserts that have reserved the room. Either comes after all batches that were closed before it. In all three runs
256 are waiting, which is the cap. Each must be published, which takes 0.9 s there.

**Fix.** The queue is bounded in time too. A close waits, for 8 s at most, while some graph has over 10 s of jobs queued, and at least four. A job's time is the median of the latest,
or five rounds if that is more. Closes take turns, so that each counts the last.

Holding closes only while a write is being refused was tried first, and gained nothing: the queue is long by then.

**Cost.** A client that closes batches faster than they are published is slowed to that pace. Closes that come together take one commit each, and get 429 if their turn has not come in 8 s.
A queue can still be long if jobs become slow after it has formed, or if each takes over 8 s.

**Test.** `a_write_does_not_wait_long_for_the_manual_batches_that_were_queued_before_it`. `the_cluster_is_not_healthy_while_an_update_has_waited_half_a_minute` needed such a queue,
and now makes the network slow after its 200 closes.
