# One release ended two claims, and another owner was granted a pair that was booked

> Area: requests and claims. Status: fixed.

**How it showed.** A release was saved and published, while its look-up waited at a slow gateway. The same owner saw the pair free, and claimed it anew.
The look-up then found the pair held, so Python's `release`, or the command, released it again.

**Cause.** They [release again](release-behind-a-killed-claim.md) if a claim in the release's own batch has outlasted it, but looked for that in the newest result.

**Fix.** If the newest result has the claim, they look at the first that shows the release.

**Cost.** More reads in that case. If that result has expired, after a minute, or is over 256 batches from the receipt's, they fail and say so. At first they let a later one decide, which could still end the new claim.

**Test.** `test_a_slow_release_spares_a_claim_that_was_made_after_it_showed` in `python/tests/test_claims.py`.
