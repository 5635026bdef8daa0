# A defined switch cost was lowered although P4 did not need it

> Area: the matching. Status: fixed. Summary: The exact method went by a bound that had the switch cost in it

**Who found it.** An outside test of the matching in release 0.4.0.

**How it showed.** With a switch cost of 1,000, a pair of 100 was undone for one of 190, and the result reported 62.5.

**Cause.** The solver halved the switch cost until its own bound was within 2+ε. Its prices contain the switch cost, so that bound can be far above the best weight.

**Fix.** From format 18 it first puts its pairs aside, and solves without a switch cost. If those prices prove the pairs, it publishes them with that bound. It halves only if the best matching itself is too far ahead.

**Cost.** One more solve in such a job, in place of one for each halving. It takes a switch cost near the mean weight or above.

**Test.** `the_switch_cost_stays_while_the_pairs_are_near_enough_to_the_best`.
