# A dispatcher that followed the guide booked a load twice

> Area: requests and claims. Status: fixed.

**Found by** an outside test of the clients.

**How it showed.** After a restart the example rang drivers who were on the road, and their "no" ended their bookings. And a tick gave its offer's duration to a pair that the same owner had booked since the tick's read.

**Cause.** No read showed whether a claim runs out, and no claim could say "only if nobody holds it".

**Fix.** From format 18 there are `claims?timed=`, `until_ms` in a lookup, and `if_unclaimed`. Python sets the last by itself for offers of what `pairs(claimed=False)` has returned, so programs that follow the old guide are safe as they are.
The example reads its bookings in every tick, and each run is an owner of its own, so that a paused one cannot decline what its successor has booked. [The design](../conditions.md) has the options.

**Cost.** Two changes of a view for each offer, and one more lookup for a claimed load.

**What is left.** Over HTTP, in Rust and in the commands, a tick must ask for the condition. A plain claim still sets a new duration, as the contract has always said.

**A mistake in that fix.** The example read its bookings from the newest result, which need not show its last write. So it sent a truck again for a load that it had just delivered, also after a restart.
Its own test failed once on a busy machine, and a run with kills and pauses had 78 such lines among 400 loads. It now begins with a write, and reads after the last receipt.
`test_the_example_sends_no_truck_for_a_load_that_it_has_delivered` shows both cases.

**After an upgrade,** as an outside test of the fix found, an idle graph kept its result of format 17, in which an offer looks like a booking. The leader now gives a job to each graph that has deadlines and no result of format 18.
With manual batches that waits for the next close. A 503 until then would have stopped readers that need no `until_ms`. See `an_idle_graph_shows_its_offers_after_the_upgrade_and_then_rests`.

**Tests.** `reads_tell_an_offer_from_a_booking_and_a_tick_leaves_the_booking_alone`, `so_is_one_with_claims_for_unclaimed_loads`, and the last two in `python/tests/test_ticks.py`.
The simulation holds each `until_ms` against its model, and `an_offer_that_looks_like_a_booking_is_caught` plants the bug.
