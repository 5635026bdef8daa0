# A large graph undoes pairs for far less than its switch cost

> Area: the matching. Status: open. Summary: The auction undoes pairs for far less than its switch cost

**Found by** a tester of the fixes.

**How it showed.** 8,000 loads with 30 offers each had an `unmatched_cost` of 1,000 and a `switch_cost` of 200, and were at rest. After each further poor offer, up to 1,065 pairs were undone, for 40 to 100 each.
0.2.0 does the same. Every such result weighed more than the last.

**Cause.** By reading: each bid pays the switch cost at the prices of its moment, and those prices are only estimates. Nothing compares a whole result's gain with the pairs that it undoes.

**Why it stays.** No fix was built. Holding a result back would need a count of its undone pairs in the totals. The next update would then force it out all the same, so the auction would have to retreat as well.

**Test.** `a_large_graph_gains_about_the_switch_cost_for_each_pair_that_it_undoes` is expected to fail.
