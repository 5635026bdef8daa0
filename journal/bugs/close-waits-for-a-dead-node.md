# A manual close waited a minute after a node had died, or got a grid by that fault

> Area: moves, growth and room. Status: fixed.

**How it showed.** The close that took a graph off the exact method got 429 until the dead node had been silent for a minute. The test for that showed something worse.
In the second or two before the leader took the node for dead, the move began at once, on a grid for one worker fewer. All later results then differed from a calm run's, against P6.

**Cause.** Grids were chosen by the room of the workers that were up. Waiting for a quiet cluster hid that, except in those seconds.

**Fix.** That close takes the grid which all members would have, whoever is up. Its cells go to the nodes that are, and balance moves them on later.

**What is left.** If the nodes that are up have no room for that grid, the close waits as before, and then gets another.

**Test.** `a_manual_close_leaves_the_exact_method_at_once_and_alike_although_a_node_has_just_died`.
