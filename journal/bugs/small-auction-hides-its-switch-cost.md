# A small graph on the auction reported a switch cost of 0, and was never `exact`

> Area: the matching. Status: fixed. Summary: The auction kept to the switch cost of a graph that it solved whole, and did not say so

**Who found it.** Two outside tests of release 0.4.0.

**How it showed.** From the thirteenth graph on, one with two edges and a switch cost of 50 rightly kept a pair of 100 against 120. It reported `switch_cost: 0` and `exact: false`, also at rest.

**Cause.** Such a graph starts with the auction, whose summary said nothing of exactness.

**Fix.** From format 18, a whole solve that has kept to the switch cost and cut no search short says so, as do later jobs that change nothing. The checkers then judge those results by P10. It costs a few bytes.

A move forgot that, so the graph reported 0 again until its next update. Its first job on the new grid now solves it once more.

**Test.** `a_small_graph_says_that_it_is_exact_by_its_switch_cost_also_at_rest`.
