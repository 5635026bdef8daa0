# A subscriber kept a claim that the cluster had lost

> Area: backups, the commands and Python. Status: fixed.

- **Found by** a tester of the clients.
- **How it showed:** All disks were put back, and another claim got the lost one's batch. The subscriber went on without an error or a snapshot.
- **Cause:** It had only the bookmark from the start of its stream, and a result's fingerprint has only the count of claims.
- **Fix:** A subscriber that sends `Roundhouse-Events: bookmark`, as the Python and Rust clients do, gets a `bookmark` event before each `batch`. Other streams have the bytes of 0.2.0.
- **What failed:** The first fix put a `bookmark:` line into every `batch` event. That broke a tester's recorder, which expects `data:` straight after `id:`.
  A comment would be worse: both clients of 0.2.0 take any comment for "no news" and reconnect, so they would never get past one batch. A query parameter gets 400 from a gateway of 0.2.0.
- **Cost:** 52 bytes a batch for those who ask.
- **Test:** `test_a_subscriber_notices_that_another_claim_has_the_batch_of_a_lost_one`, `a_follower_shows_the_bookmark_of_its_last_event`, `test_a_stream_has_only_the_events_that_were_asked_for`
