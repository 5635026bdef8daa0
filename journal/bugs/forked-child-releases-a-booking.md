# A forked process released its parent's booking, and the pair was booked twice

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** A child of `os.fork()` called `sys.exit(0)` within its parent's `with client.booking(…)`. The parent's block ended without an
error, and another owner was then granted the pair. A tester found it, on real processes.

**Cause.** `booking` took the child's `SystemExit` for a failure of the block.

**Fix.** Only the process that made the claim releases it.

**Cost.** A child that is to take a booking over from its parent has to call `release` itself.

**Test.** `test_a_forked_process_that_exits_within_a_booking_keeps_its_parents_pair` in `python/tests/test_first_steps.py`.
