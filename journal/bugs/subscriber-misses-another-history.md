# A subscriber kept a claim that the cluster had lost

- **Found by** a tester of the clients.
- **How it showed:** All disks were put back, and another claim got the lost one's batch. The subscriber went on without an error or a snapshot.
- **Cause:** It had only the bookmark from the start of its stream, and a result's fingerprint has only the count of claims.
- **Fix:** Each `batch` event has a `bookmark` field, which the Python and Rust clients keep.
- **Cost:** 39 bytes an event.
- **Test:** `test_a_subscriber_notices_that_another_claim_has_the_batch_of_a_lost_one`, `a_follower_shows_the_bookmark_of_its_last_event`
