# Python's `resume()` returned while another thread was still resuming the write, and a deleted edge stayed

**How it showed.** Two threads shared a client, and an outage broke off an insert with weights in each. One's `resume()` returned at once, while the
node was still paused. Its delete was saved, and its insert came after that. A tester found it, on real processes.

**Cause.** [An earlier fix](bug-resume-forgets-a-call.md) took all calls that were to be resumed off their list, and made them without the lock.

**Fix.** `resume()` keeps its turn until it ends, and the list changes only under the lock. A call that Ctrl-C breaks off again stays on the list.

**Cost.** Other threads' writes wait while a resumed release waits for its batch, as they do for a claim.

**Test.** `test_a_thread_waits_while_another_resumes_a_call` and the one after it, in `python/tests/test_retries.py`.
