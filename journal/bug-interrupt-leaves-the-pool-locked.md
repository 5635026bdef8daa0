# After a Ctrl-C at a rare moment, Python's `resume()` hung

**How it showed.** Under thousands of timed interrupts, the client hung on the lock of urllib3's pool. No data was wrong.

**Found by.** A tester of the clients, on real processes.

**Cause.** An interrupt within `threading.Condition` leaves its lock held.

**Fix.** A request that is interrupted gives up the pool, and the next makes a new one.

**Cost.** New connections after a Ctrl-C.

**Test.** `test_a_pool_whose_lock_an_interrupt_may_have_left_held_is_not_used_again` in `python/tests/test_retries.py`.
