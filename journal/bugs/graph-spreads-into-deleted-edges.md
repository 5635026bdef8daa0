# After deletes in a full cluster, a graph spread, and the deleted edges did not fit again

> Area: moves, growth and room. Status: fixed in part.

**How it showed.** `what_fits_five_nodes_depends_on_neither_restarts_nor_deletes` failed once [another fix](spare-room-stays-lost.md) had changed its timing. Three graphs had lost half of their edges,
and one got 507 with 17,500 of its 62,250 back. One of four other seeds failed too.

**Cause.** The graphs were still large, and now had room to spread. One went from a cell of 4 MiB to four of 3 MiB each. The way back took two moves, and the leader looks only one ahead.

**Fix.** The entry that notes a refusal also notes each graph's size. A graph spreads for its size only once it is an eighth larger than that, or the cluster has more room or fewer graphs.

| option | outcome |
|---|---|
| Shrink the largest neighbour first | All three seeds failed |
| Spread only if all graphs could grow back in proportion | The graph took three cells in place of four, and one seed still failed |
| Stay on the grid that was full | Chosen |

**Cost.** In a cluster that has been full, a graph that does not grow may keep fewer cells than it could have. Moves for speed, and for a refused insert, are as before. A further field in format 16.

**Test.** That test, unchanged.

**What is left.** A tester of the fixes deleted half of each graph of a full cluster, and inserted the same edges again, several times. In 5 of 8 runs one graph still spread, and a neighbour got 507 at half its former size. By reading, an insert that is refused just below the old size asks for the move.
In the simulation, larger requests than those that filled the cluster show it at once: on seven nodes the last graph got back 58,000 of 116,000 edges. `a_full_cluster_takes_its_deleted_edges_again_in_larger_requests` is expected to fail.

That move cannot be denied. At the refusal, the leader sees the same whether or not the neighbour's edges will ever come back, and P13 allows 507 only if no other grid would make room.
What could be mended is the way back, by a search over several moves. That was not tried.
