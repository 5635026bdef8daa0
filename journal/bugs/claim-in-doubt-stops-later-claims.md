# A tick that got no answer stopped all later ones, or was settled in silence

> Area: requests and claims. Status: fixed.

**Found by** an outside test of the clients.

**How it showed.** After `claim_many` had raised `Unavailable`, every other claim and release raised "call resume() first", though the guide says that Python finishes the first by itself.
The guide's pipe, run again with `--settle`, had no pairs left to offer. It printed an empty table and succeeded, while the pairs were held.

**Cause.** Python finished only the very same claim, or one that was being released. `claim-many` returned for an empty list before it looked at `--settle`.

**Fix.** Any claim, decline or release first finishes the claim in doubt. If that one is refused, the new call goes on, unless the refusal shows a forced recovery.
`--settle` with an empty table fails, and says that the pairs may be held. So does one that the cluster knows to be another.

**Cost.** The outcome of the finished claim is told to nobody. Its call has said that the pairs may be held, and `claims` shows whether they are.

**Tests.** `test_a_claim_in_doubt_is_finished_before_the_next_claim_decline_or_release` and `test_settling_with_another_table_fails`.
