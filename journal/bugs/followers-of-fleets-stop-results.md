# Followers of large fleets stop a graph's results

> Area: the gateway and keys. Status: fixed.

**Found by** a tester of memory. The slow claims were a lead of the gateway's tester.

**How it showed.** While 880 clients began to follow four vertices with 22,500 pairs each, a write at another gateway waited over 26 s for its result.
With `claims=true`, the snapshot of a million pairs outlasted its batch.

**Cause.** Up to 64 pages were in hand at once, on the thread that the node's relay and its peers' messages share. And each pair's claim took a round trip of its own.

**Fix.** Four followers of a graph at a time may fetch a page beyond their first. A page's claims take one call to each cell.

**Cost.** A crowd that follows large fleets gets 256 pairs a round trip in all. First pages are as fast as before.

**Tests.** `followers_of_a_fleet_have_few_pages_in_hand_and_hold_up_no_other_follower` and `the_snapshot_of_a_fleet_asks_for_the_claims_of_a_whole_page_at_once`.
