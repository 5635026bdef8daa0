# In Rust, a read could be older than the outcome of a claim that the client had just been given

> Area: requests and claims. Status: fixed.

**How it showed.** After a claim was granted at batch 41, a read with `At::CACHED` asked for batch 0 or later. A gateway that lagged could show the pair as free.

**Cause.** The client kept the newest batch of its reads, and not that of a claim's outcome, as Python does.

**Fix.** It keeps both.

**Cost.** None.

**Test.** `no_read_goes_back_before_the_outcome_of_a_claim` in `tools/client/tests/scripted.rs`.
