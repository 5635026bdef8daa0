# A gateway that is cut off says "no news"

> Area: the gateway and keys. Status: fixed.

**Found by** a tester of the gateway. The cut from the log was a later tester's lead.

**How it showed.** A gateway was cut off from a worker. A follower heard `: no news` for 67 s while its vertex changed 15 times, and then got 410 everywhere.
Cut off from the log, a gateway said the same to all subscribers, without end.

**Cause.** The comment went by a timer alone. It kept clients from taking the silence for a fault.

**Fix.** It is sent only while the gateway has heard from the leader within 10 s, and the follower waits for no step that has failed for 7 s.
Otherwise the stream ends with `unavailable`. Followers are sent away at their reminders, so over 5 s.

**Cost.** Subscribers must resume after an outage of that length, even if no other gateway is better off.

**Tests.** `a_gateway_that_is_cut_off_from_the_cells_sends_its_subscribers_away_in_time_to_resume`, the same for the log, and `subscribers_outlast_a_quiet_graph_and_short_faults`.
