# An outbid fleet came to rest at 0.6 of the best

> Area: the sampled matching, which is gone. Status: fixed.

**How it showed.** A fleet had 20,000 places taken at 100, and 20,000 other loads bid 1000. The weight rose by a few pairs a job, and then
jobs stopped at 0.61 of the best, although `upper_bound` showed the gap. Small weighted markets rested at 0.92, and a test had been lowered
from 0.95 to 0.90 for them.

**Cause.** The search follows the prices. The fleet's price rose to the bids, so no waiting bidder looked worth a search. An audit finds
such gains at once, but ran only if 2 + ε was not proved.

**Fix.** A job on a weighted graph also audits once if it has gained little while the bound is over a 32nd above the weight, or an eighth if
the job has updates. After an audit that found little, the next sixteen jobs have none. The grid does not rest with such a gap before it has
audited.

**Cost.** Such a job takes five more exchanges, and looks at every edge. A weighted graph whose bound stays an eighth too high pays that in
one job of seventeen. A cell's checkpoint has two more bytes.

**Test.** `an_outbid_fleet_climbs_to_the_best_at_rest_and_under_a_trickle_of_updates` in `measures/matching/tests/quality.rs`. `promises.rs` asks
0.95 of every seed again.
