# After a Ctrl-C at a rare moment, Python's `resume()` hangs

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** Under thousands of timed interrupts, the client hung on the lock of urllib3's pool. No data was wrong.

**Found by.** A tester of the clients, on real processes.

**Cause.** An interrupt within `threading.Condition` leaves its lock held.

**Fix.** The pool's queue has no lock (`_pools.py`). At first we had an interrupted request give up the pool. Another tester showed that it then hangs in urllib3's own clean-up, so that was undone.

**Cost.** None.

**Test.** `test_a_client_goes_on_after_an_interrupt_within_the_lock_of_its_pool` in `python/tests/test_retries.py`.
