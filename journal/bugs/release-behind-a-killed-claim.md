# `release` said that a pair was free, and it stayed booked for good

> Area: requests and claims. Status: fixed.

**How it showed.** A `claim` was killed once its request was saved. The `release` that followed ended with 0 and said that the owner did not hold the pair, in the very batch
that granted it. Python's `release` in a new process did the same. The advice to read the claims after a crash missed such a claim too.

**Cause.** Claims are judged after all other updates of their batch, so a release in that batch ends nothing. A new ticket voids only what is still on its way.

**Fix.** The command looks the pair up in the result that shows its release, and releases again while the owner holds it. So does Python.
`docs/booking.md` says how to read the claims after a crash.

**Cost.** Such a release in Python waits for its batch, and so for a close if batches are manual. At first it did so only around a client's first write,
which [was not enough](release-by-an-older-client.md).

**Test.** `test_a_release_ends_a_killed_programs_claim_that_is_in_its_own_batch` and `test_a_forked_worker_releases_what_its_killed_forerunner_has_claimed`
in `python/tests/test_claims.py`.
