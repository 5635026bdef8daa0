# Beyond billions of edges of the greatest weight, `upper_bound` could have been below the optimum

> Area: the matching. Status: fixed in part.

**How it showed.** By reading. Nobody has run a graph of that size.

**Cause.** The weight of all edges is one of a job's bounds, and its sum wraps at 64 bits: from 4.29 billion edges. The sum of an audit is at most that and the
pairs' weight again, and wrapped too. A job would have published too low a bound, or stopped at the check that no matching outweighs it.

**Fix.** A weighted graph of more than 2^32 edges does without the first bound. The sum of an audit stops at the greatest number, which is still a bound.
The matching's own weight has 64 bits as before, which hold 4.29 billion pairs of the greatest weight.

**Cost.** None.

**Test.** `a_sum_of_edges_that_has_wrapped_is_no_bound` and `an_audit_that_passes_64_bits_is_no_bound` in `measures/matching/src/job.rs`, on made-up totals.

**Why the log does not refuse such a graph yet.** It refuses inserts beyond an outcome's `edges_left`, and three values for that were weighed. None was built.

| the limit | why not |
|---|---|
| What `upper_bound` leaves of 64 bits | A greater capacity or a release raises the best weight without any insert, by up to a million pairs for one update. |
| What the weight of all edges leaves | It is safe, but with costs every edge weighs about 2^32. Such a graph would get 507 at 4.29 billion edges, however few its pairs, and it is right today. |
| 2^32 less the number of left vertices | It is safe and tight, as an insert adds at most one. But the auction's totals do not count vertices, so it takes a new word in every message between cells. |

The last is the one to build, with the next change to those totals. No figure that they have stands in for it. A cell's stored bytes bound its vertices only loosely, and `upper_bound` may be the greatest number in just such a graph.
The exact method needs no limit, as its one cell numbers the loads with 32 bits.
