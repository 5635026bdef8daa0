# A restore got 507 in a cluster that was half full

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** A backup of 60 graphs went into three nodes with a little more memory than its own had. Creating the fourth graph failed, at 53% full.

**Cause.** A restore's inserts may take the spare room, and so may a graph that it creates where it was. But in another cluster it created its graphs as any client does.
That failed if the empty graph, and not an insert, was the first thing to need that room.

**Fix.** After a 507 it asks again, with a placing that names no node.

**Cost.** One wait of 2 s.

**Test.** `a_restore_of_many_small_graphs_may_take_the_spare_room_and_leaves_a_warning` in `roundhouse`.
