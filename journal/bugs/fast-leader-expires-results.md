# A leader with a fast clock cut a result's minute short

> Area: requests and claims. Status: fixed.

**Found by** a tester of the log.

**How it showed.** With the leader's clocks at twice the true rate, a batch got 410 after 33 s. Producers and dropped graphs would have been forgotten early too.

**Cause.** The cluster state's clock was the leader's alone.

**Fix.** The leader compares up to 32 readings of each voter's clock with its own, and counts time at the pace that a majority reach.
The estimate allows for delays, so right clocks are never slowed. No message or entry has changed.

**Cost.** A leader needs half a second to see that it is fast, and a quarter of a minute to follow a change of its rate in full.

**Test.** `a_leader_whose_clock_runs_fast_keeps_results_readable_for_their_minute`.
