# A graph spread into the room that deleted edges needed again

> Area: moves, growth and room. Status: fixed.

**Found by** `what_fits_five_nodes_depends_on_neither_restarts_nor_deletes`, when other changes had given it other moves.

**Cause.** A graph does not spread until it is an eighth larger than when the cluster was full. That was noted again only if the fullest node's share had changed.
One graph on roomier nodes grew by a third after the last note. Refilled to less than its former size, it spread, and its neighbour's deleted edges got 507.

**Fix.** A refusal is also noted if any graph has grown by a 32nd.

**Test.** That story, unchanged.
