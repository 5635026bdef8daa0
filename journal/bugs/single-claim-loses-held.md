# A single claim's `held` reached no client

> Area: backups, the commands and Python. Status: fixed. Summary: A single claim's `held` reached no client

**Found by** an outside test of the clients and connectors.

**How it showed.** A claim with `if_unclaimed` of one's own pair looked like another's booking, in Python, Rust and the command.

**Cause.** Only the outcomes of lists had the field.

**Fix.** `ClaimOutcome` has it. After a repeat it is looked up, as a grant is.

**Cost.** Rust code that builds a `ClaimOutcome`, or takes one apart, must name the field.

**Test.** `test_a_refused_claim_says_that_its_owner_holds_the_pair` in `python/tests/test_readings.py`.
