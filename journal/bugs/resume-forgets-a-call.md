# Python's `resume()` returned as if done, with an insert not sent or a pair not released

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** After `Unavailable`, `resume()` did nothing for an insert with weights. After a claim and its release had both raised it,
`resume()` finished the claim, and the pair stayed booked. A tester found it, on real processes.

**Cause.** `resume()` knew only of requests that had been made. An insert may first ask for its graph's definition. A release first settles its claim,
and afterwards looks whether a claim in its batch has outlasted it, which a resumed one did not do either.

**Fix.** A call that is broken off at such a step is kept, with a copy of its edges, and `resume()` goes on with it. Until then the client takes no
other write, except the same release.

**Cost.** Such an insert can no longer just be made again: it raises until `resume()` is called, as any other does.

**Test.** `test_a_release_that_could_not_settle_its_claim_is_still_made` and the two after it, in `python/tests/test_retries.py`.
