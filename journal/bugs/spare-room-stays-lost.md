# After restarts in turn, a full cluster did not get its spare room back

> Area: moves, growth and room. Status: fixed.

**How it showed.** A tester of the fixes filled three graphs on five nodes of 32 MiB, and killed each node for 4 s. In 6 of 11 runs `survives_node_loss` then stayed false with all nodes up.
In the simulation, 15 of 20 such clusters did not have it back within 20 s.

**Causes, and their fixes.** [The first fix](rescue-takes-the-spare-room.md) left five gaps.

| cause | fix |
|---|---|
| A node that took work back had to keep a thirty-second free, but inserts fill it up to its last sixty-fourth. So a cell did not fit where it came from | It need only keep what an insert leaves |
| With that mended, 3 of 16 clusters were still stuck. Hardly any placement will do but the one that they were filled in, and the bounded search missed it | The cluster state notes where each cell and relay was when there last was spare room. If the search fails, those *strays* go back. A leader's memory would not do, as it restarts too |
| The search rested for a minute after its last turn, unless something had grown | A fault ends that rest |
| After deletes, only the room for replays was in the way. A rescue counts that, but the search did not, and no insert asked for a checkpoint | The leader asks for one |
| Offers are taken where the spare room is gone. So the search for a refused offer chose just such a placement | It must keep the spare room |

All 20 clusters now have it back within 20 s of each of six restarts. On real processes it took up to 8 s.

**Cost.** A further field of the cluster state in format 16, with an entry for each stray.

**Test.** `a_full_cluster_of_several_graphs_has_its_spare_room_back_soon_after_each_restart`, and `no_shift_for_an_offer_costs_the_spare_room`.
