# After a move, a load with a free truck of its own waited 14 results

> Area: the matching. Status: fixed.

**Found by** a tester of the matching.

**How it showed.** A graph with a hub of 300,000 bidders spread to more cells while new loads came.

**Cause.** The import queued a call for every free load as if it were new, and calls went by slot.

**Fix.** Imported loads without a spare place beside them count as having had their chance. When the queue is longer than two jobs can call, loads that have not go first.
Putting them first in every short queue made storms end sooner, with fewer pairs.

**Cost.** One more pass over a long queue.

**Test.** `a_new_load_does_not_wait_for_the_free_loads_that_a_move_has_brought`.
