# With one node down, a drop's room never came back, and an empty cluster answered 429

> Area: moves, growth and room. Status: fixed.

**How it showed.** A graph filled three nodes. One was killed, and the graph was dropped. Two minutes later the cluster held no
edge, called itself 92% full, and refused inserts.

**Cause.** The room of a dropped or moved cell was freed only when its node said that it had stopped it, and the fullest node
decides for all. The wait had a reason: a node that is only cut off may still run that cell, and be sent updates for its others.

**Fix.** After 5 s without a word the leader frees the room anyway, and that entry sets a *fence*. Every later update carries
a version of the board, and no cell applies it until its node has acted on that version. This needs no clock.

**Cost.** Feeds and pages carry one more number. Just after a fence, results may wait for one heartbeat.

**Test.** `a_drop_gives_its_room_back_while_a_node_is_down` and
`a_node_that_has_missed_a_drop_applies_no_update_that_was_given_the_room` in the simulation.
