# Two log nodes that restarted during a jump of the clocks followed it, although the third held it

> Area: requests and claims. Status: fixed.

**How it showed.** In the simulation, with the third node far away and a write waiting, the first batch after the election had the jump.

**Cause.** A new leader took the time as soon as a majority's clocks agreed. Those were the two that had just started, and the answer with the held step came later.

**Fix.** A leader whose own clock has yet to show the batches' time waits for all voters, for 300 ms at most.

**Cost.** Such a leader's first entry waits that long if a log node is down. A node that answers later still comes too late.

**Test.** `a_jump_is_held_although_most_nodes_restart_together_within_it_and_the_other_is_far_away`.
