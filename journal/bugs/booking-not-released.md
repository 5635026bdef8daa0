# A `booking` block that failed could leave its pair held

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** The block was broken off in a write, which the cluster then refused. The pair stayed booked.

**Cause.** The release came after `resume()`, and so not if that raised.

**Fix.** It comes in any case, and the refusal is raised after it.

**Cost.** None.

**Test.** `test_a_booking_is_released_though_the_write_that_broke_it_off_is_refused` in `python/tests/test_claims.py`.
