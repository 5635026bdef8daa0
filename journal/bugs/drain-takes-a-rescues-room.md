# A worker was lost during a drain, and neither the drain nor the results ever went on

> Area: moves, growth and room. Status: fixed.

**How it showed.** In the simulation, once its cramped scenarios lost nodes for good.

**Cause.** The drain had begun a second copy of a cell on the only node with room. That copy could not replay without the lost
node's cell, which had no room because of it.

**Fix.** While stopped work has no place, the leader takes such spare copies back where that makes room for it, and begins no other there.
At first a copy was spare only beside one that had caught up. But a node that has returned replays too, and needs the lost cell as much as its
stand-in does. So one of two copies on live nodes goes in any case. If that is not enough, smaller cells are moved together to make room.

**Cost.** The drain then waits for more room, or is called off.

**Test.** `a_copy_that_a_drain_has_begun_makes_way_for_a_lost_nodes_cell` in the ledger, and the two tests after it.
A copy that has taken over before the loss is noticed is not taken back, so the simulation drains no cramped cluster just then.
