# Under manual batches, an expiry from Kafka cleared an offer that was written after it

> Area: connectors and the chart. Status: fixed.

**Found by** a developer.

**How it showed.** A load's offers expired, and it got a new one. `from-kafka` saved both records in one batch, and the next batch cleared the new offer too.

**Cause.** The connector [waits for the expiry's batch to end](past-deadline-eats-inserts.md), but went on if that was manual.

**Fix.** It waits for the close, and says so in its log. That can be long, so it no longer waits for an expiry that is replaced in time, is another graph's, or is in a batch that has ended.
A position has the earliest time of the expiries that may be in the open batch, since a new process does not know their vertices.

| option | why not |
|---|---|
| Close the batch | Only the operator may. |
| Send a clear before the offer | No op lifts the expiry, which would still act. One with a distant time would spare the claimed edges, and be charged for good. |
| A new op that has a due expiry act at once | It would need no wait, but changes the contract, the format and every client. |

The second was then tried (4b509ba9, reverted): a clear and an expiry in the year 2109 went before the offer. The feed caught up within one batch, and the later offer stayed.
But an offer that was claimed when it expired outlasted its claim, and could be booked again. `test_a_claimed_offer_ends_with_its_claim_although_a_later_one_follows_the_expiry` shows that. The connector cannot withdraw those edges itself, as only the close judges the open batch's claims.
The third was not tried.

**Test.** `test_an_offer_from_after_an_expiry_outlasts_it_in_a_manual_batch`, and the three after it.

**Cost.** Each close lets the feed get only as far as the next such record. If offers expire faster than batches are closed, its lag grows, and an operator who closes only at a lag of 0 waits for ever.
That shows in the log and the metrics, which a lost offer did not. `test_it_catches_up_within_one_manual_batch` is expected to fail.
