# A full cluster answered 429 for ever, as two reasons for one move erased each other's setbacks

> Area: moves, growth and room. Status: fixed.

**Found by** the simulation, when another fix had shifted its timing.

**How it showed.** Five nodes of 27 MiB were full of three graphs. For two minutes an insert got "a graph is moving to other nodes", although none moved.

**Cause.** An insert gets 507 only once every move that might help has just been tried in vain. The leader kept one such setback for each layout. Where two reasons led to the same layout with different allowances, noting one erased the other, which then seemed worth a try again.

**Fix.** A setback stays for its time unless the same reason replaces it, and a move is hindered if any of them says so. It costs nothing.

**Test.** `a_full_cluster_of_several_graphs_has_its_spare_room_back_soon_after_each_restart`, unchanged.
