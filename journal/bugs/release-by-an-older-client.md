# A Python client that had been writing for a while released a pair, and it stayed booked

> Area: requests and claims. Status: fixed.

**How it showed.** One process was killed in the middle of a claim. Another, which had written to the graph before, released the pair. `release` returned,
and the claim was granted after it.

**Cause.** [The first fix](release-behind-a-killed-claim.md) voided what was on its way, and looked the pair up, only around a client's first write.

**Fix.** Every `release` does both, as the command does. So that it need not always wait for its batch, a graph's state now has `claims_through`,
and the look-up is left out if the release is in a later batch. The Rust client has only the plain update, and says nothing about the pair; its documents say what to do.

**Cost.** A release takes two more calls, and may wait 0.4 s if others have just lost their tickets. Other clients of that graph send their next request twice.
If its batch has claims, or has closed by then, it waits for the result. Among eight busy dispatchers, the median release went from 25 to 260 ms. To end many claims whose outcomes are known, use `apply`. `GraphState` has one more field on the wire.

**Test.** `test_the_release_of_a_client_that_was_writing_long_before_ends_a_killed_programs_claim` in `python/tests/test_claims.py`, and `test_every_release_voids_what_a_killed_program_has_on_its_way` in `test_retries.py`.
