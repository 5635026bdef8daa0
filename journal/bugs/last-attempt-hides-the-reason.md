# Python's `Unavailable` could name a timeout of milliseconds in place of an unknown issuer

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** `test_python_needs_the_right_token_and_a_known_issuer` failed now and then on a busy machine. A developer found it, by that test.

**Cause.** The last attempt gets only the time that is left, and its timeout replaced the reason of all the attempts before it.

**Fix.** An attempt that the deadline cuts short leaves the earlier reason standing.

**Cost.** None.

**Test.** `test_an_attempt_that_the_deadline_cuts_short_does_not_hide_the_reason` in `python/tests/test_retries.py`.
