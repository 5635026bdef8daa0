# A write that was in doubt on a full cluster blocked its client for good

> Area: requests and claims. Status: fixed.

**How it showed.** Found by reading. After an attempt without an answer, every further one got 507. That says nothing of the first, so
`resume()` never ended, and the client could neither delete nor release.

**Cause.** A client had no way to make sure that an earlier attempt would never be applied.

**Fix.** Such a write asks the log to void its [tickets](late-write.md). It then gets its receipt, or the next 507 is final.

**Cost.** Every other client of that graph sends one request again.

**Test.** `late::a_write_in_doubt_on_a_full_cluster_is_refused_for_good` among the contract's tests, and
`test_a_write_in_doubt_on_a_full_cluster_ends_once_its_attempts_are_void` in Python.
