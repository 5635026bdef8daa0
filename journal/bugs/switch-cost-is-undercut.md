# A large graph undid pairs for far less than its switch cost

> Area: the matching. Status: fixed. Summary: The auction undid pairs for far less than its switch cost

**Found by** a tester of the fixes.

**How it showed.** 8,000 loads with 30 offers each had an `unmatched_cost` of 1,000 and a `switch_cost` of 200, and were at rest. After each further poor offer, up to 1,065 pairs were undone, for 40 to 100 each.
0.2.0 does the same. Every such result weighed more than the last.

**Cause.** By reading: each bid pays the switch cost at the prices of its moment, and those prices are only estimates. Nothing compares a whole result's gain with the pairs that it undoes.

**Fix.** From format 18, every graph on the auction whose definition has a `switch_cost` runs behind [the filter](../filter.md), and reports its S. `MatchingKind::filter` decides that from the definition alone.
So a graph of 0.4.0 gets it with its first job after the upgrade, without a move, and a restored or moved graph has it too. The filter's note has the cost.

The simulation's sweeps behind the filter had hardly tried it, as nearly all their graphs were small enough to be solved whole. They now begin with 8,300 light edges.

On five real nodes of 64 MiB and on three of 2 GiB, all six `market-` families kept P10 in every result, with 600,000 edges and as many updates. Each had 4,600 to 25,000 parts that undid a pair, and S never fell.

**Tests.** `p10_holds_in_lively_markets_…`, `a_large_graph_gains_about_the_switch_cost_for_each_pair_that_it_undoes`, `a_large_graph_keeps_to_its_switch_cost_from_its_first_job_after_the_upgrade`, and on real nodes
`graphs_that_are_too_large_to_be_solved_whole_keep_to_their_switch_cost`. Neither checker exempts a result of such a graph, and `a_filter_that_ignores_the_switch_cost_is_caught` plants a bug.

Both checkers also fail an S below the definition's if the old pairs that nothing forces out are within 2+ε of the result's bound, as to keep those would have been a result too.
That is sound and not complete: it misses a lowering where other changes at the full S would have done. `a_switch_cost_that_is_lowered_without_need_is_caught` plants a bug.
