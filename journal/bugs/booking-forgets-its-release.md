# A `booking` whose block met an outage kept its pair, also after `resume()`

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** The node was paused during an insert in the block. The caller resumed as it was told to, and the pair stayed booked.
A tester found it, on real processes.

**Cause.** `booking` could not resume the insert, so the client turned its release away, and nothing remembered it.

**Fix.** `booking` puts its release on the list of calls to be resumed, and then resumes. `resume()` goes on to the release even if the write before it
fails for good, and raises that failure afterwards. A release that is turned away no longer takes one for the same pair off the list.

**Cost.** Other threads' writes wait while the release of a `booking` waits for its batch, as they did for its claim.

**Test.** `test_a_booking_whose_block_meets_an_outage_is_released_by_resume` in `python/tests/test_retries.py`.
