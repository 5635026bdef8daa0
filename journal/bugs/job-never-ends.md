# A job beside a huge fleet never ended

> Area: the matching. Status: fixed.

**Found by** a tester of the matching.

**How it showed.** Six pairs were deleted beside a carrier with a million places. No result came again, also after a restart.

**Cause.** A bid says 32,767 spare places at most. With more bids the judges took the fleet for full and raised its price, which the bound counted for every place.
The last resort was an auction in which no price falls, so the proof never came.

**Fix.** A fleet with that many spare places lists no pairs, and so keeps its price. The last resort is now `swaps`, whose end and proof rest on no price.
A job of format 15 runs as it did, so that a replay gives the published result. Only after 512 cuts in which nothing moves does it go on to the swaps.

**Cost.** A job that is stuck under 0.2.0 [ends only once all nodes are upgraded](stuck-job-aborts-an-upgrade.md).

**Test.** `a_fleet_with_more_spare_places_than_a_bid_can_say_holds_no_job_up`, `an_auction_of_format_15_that_stands_still_without_a_proof_is_ended`,
`jobs_end_among_fleets_floods_of_bids_and_cancelled_bidders` and `every_job_ends_even_if_only_the_last_resort_may_evict`.
