# Python's `resume()` returned while another thread was still resuming the write, and a deleted edge stayed

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** Two threads shared a client, and an outage broke off an insert with weights in each. One's `resume()` returned at once, while the
node was still paused. Its delete was saved, and its insert came after that. A tester found it, on real processes.

**Cause.** [An earlier fix](resume-forgets-a-call.md) took all calls that were to be resumed off their list, and made them without the lock.

**Fix.** `resume()` keeps its turn until it ends, and the list changes only under the lock. A call that Ctrl-C breaks off again stays on the list.

A tester found that the lock, which a thread may now take twice, let a signal's handler resume and write in the middle of a write. That one
then put its older `seq` back, and later writes got 409. Such a call now raises.

**Cost.** Other threads' writes wait while a resumed release waits for its batch, as they do for a claim.

**Test.** `test_a_thread_waits_while_another_resumes_a_call` and the one after it, and
`test_a_signals_handler_cannot_resume_the_write_that_it_interrupts`, in `python/tests/test_retries.py`.
