# A full cluster answered 429 for ever, for moves that were not under way

> Area: moves, growth and room. Status: fixed.

**Found by** the simulation, when another fix had shifted its timing.

**How it showed.** Five nodes of 27 MiB were full of three graphs. For two minutes an insert got "a graph is moving to other nodes", although none moved.

**Cause.** Before a 507, the leader searches for shifts, starting from the placement as it will be at rest. If the insert fits that without any, it concluded that moves under way would make room, and never asked whether there were any.
Here the real placement differed from that one for good. In what, we did not find out.

**A wrong guess.** We first blamed two reasons for one layout, which erase each other's setbacks (9ebedd15). Keeping those apart changed nothing, and was taken out.

**Fix.** That conclusion holds for ten seconds, and for longer only while a cell is in transit.

**Cost.** In this case an insert gets 507 after ten seconds, although it would fit the placement at rest.

**Test.** `a_full_cluster_of_several_graphs_has_its_spare_room_back_soon_after_each_restart`, unchanged.
