# An offer that from-kafka saves after its load's deadline stays for good

**Found by** a tester of the connectors.

**How it shows.** A load gets `expire_left` with `until_ms`, and an offer before that time. The connector is down until after it. The expiry has then acted, and the offer is saved and can be booked.
Likewise, an insert from the time of a block or a retirement is not barred once that has run out.

**Cause.** An update takes effect when it is saved, as over HTTP. The cluster forgets a deadline when it runs out.

**Why no safe fix exists.** The connector could drop such an offer, or send the expiry again after it. But any other writer may have replaced the deadline in time, as when a dispatcher gives a load another hour.
The topic is the same either way, and the cluster keeps no history of deadlines to ask. Dropping would then lose a live offer, and the repeat would clear all of the load's offers.
Only the producer knows that nobody else sets its deadlines. If it repeats the expiry in each offer's record, the offer goes however late it is saved.

**Test.** `test_an_offer_from_before_a_deadline_goes_although_it_is_saved_after` passes with that repeat, and is expected to fail without.
