# Beyond billions of edges of the greatest weight, `upper_bound` could have been below the optimum

> Area: the matching. Status: fixed in part.

**How it showed.** By reading. Nobody has run a graph of that size.

**Cause.** The weight of all edges is one of a job's bounds, and its sum wraps at 64 bits: from 4.29 billion edges. The sum of an audit is at most that and the
pairs' weight again, and wrapped too. A job would have published too low a bound, or stopped at the check that no matching outweighs it.

**Fix.** A weighted graph of more than 2^32 edges does without the first bound. The sum of an audit stops at the greatest number, which is still a bound.
The matching's own weight has 64 bits as before, which hold 4.29 billion pairs of the greatest weight.

**Cost.** None.

**Test.** `a_sum_of_edges_that_has_wrapped_is_no_bound` and `an_audit_that_passes_64_bits_is_no_bound` in `measures/matching/src/job.rs`, on made-up totals.

## The matching's own weight

Beyond 2^32 + 1 pairs of the greatest weight, that wrapped too. The log refuses inserts beyond an outcome's `edges_left` with 507, and three values for that were weighed.

| the limit | why not, or why |
|---|---|
| What `upper_bound` leaves of 64 bits | A greater capacity or a release raises the best weight without any insert, by up to a million pairs for one update. |
| What the weight of all edges leaves | It is safe, but with costs every edge weighs about 2^32. Such a graph would get 507 at 4.29 billion edges, however few its pairs. |
| **2^32 + 1 less the number of loads** | It is safe and tight, as an insert adds at most one. |

**Fix.** Every result of a weighted graph has the last. We had thought that it takes a new word in every message between cells. But both distributed methods already sum the loads' free places for a bound.
Those, the claims, and what the homes have yet to hear of come to no fewer than the loads.

**Cost.** Five bytes in each report.

**Tests.** `the_edges_that_a_graph_may_still_get_and_its_loads_come_to_the_most_pairs_that_fit` under each method, and `a_graph_takes_no_more_edges_than_its_measure_can_count_…` for the refusal.
