# A claim that was made again returned a grant that had ended

> Area: requests and claims. Status: fixed.

- **Found by** a tester of the clients.
- **How it showed:** `claim` raised `Unavailable`. The offer ran out, and another owner booked the pair. The same `claim` then said "granted".
- **Cause:** The second call only repeats the first request, and so gets the outcome of that one's batch. The Rust client and `claim --settle` did the same.
- **Fix:** After such a grant, all three look the pair up. If the owner no longer holds it, the outcome is `not_held`.
- **Cost:** One read after a claim that was in doubt.
- **Test:** `test_a_repeated_claim_is_not_granted_once_the_pair_is_anothers`, `a_claim_of_unknown_outcome_cannot_be_released_until_it_is_repeated`
