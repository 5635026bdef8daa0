# A graph with a hub got 507 on large nodes that were three quarters empty

> Area: moves, growth and room. Status: fixed.

**Found by** an outside test of the limits.

**How it showed.** Three nodes of 4 GiB with one core each refused one carrier's edges at 24.9 million, on 2×3 cells, although none had used over 1.5 GiB. One node of 6 GiB refused retirements at 16.6 million.

**Cause.** The fullest cell was short of slots, and paid the surcharge for those. The leader took the graph for random edges times a constant, by which no other grid was better. So it refused on an estimate, and never had the cells count.

**Fix.** A full graph is also taken for the one that gains most from further cells: lone edges that need as much. That one's targets are counted after the others.
The guess is not trusted either, so the count must show that the new cells would be at most nine tenths as full as the present ones. The same load now ends with all 27 million edges on 3×4 cells.

| option, weighed on paper | why not |
|---|---|
| Have the cells report their slots | It mends this wrong estimate only, and changes the log's entries |
| Count the next grids for every full graph | Small cells have no surcharge, and would be held up in vain |

**Cost.** A graph that really is full on large nodes may be counted for up to three more grids before its 507.

**Test.** `a_graph_whose_cells_are_short_of_slots_has_more_cells_to_try_whatever_its_edges_say`. The case itself takes minutes and 4 GiB, and so is in no test.
