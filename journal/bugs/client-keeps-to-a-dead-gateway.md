# The Rust client kept to a dead gateway while the others were unwell

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** A review found it. A gateway that has lost the log fails its probe, but still answers reads with `min_batch`. If the last gateway that had passed its probe then died, every attempt went to that one.

**Cause.** The client ranked gateways first by their last probe. Only a slow call has a well gateway probed again, and a refused connection is not slow.

**Fix.** A gateway that rests after a failure ranks no better than an unwell one.

**Test.** `a_gateway_that_was_well_and_now_fails_leaves_an_unwell_one_its_turn`.
