# Demand took minutes on nodes with many times the promised memory

> Area: betweenness, and graphs that fail. Status: fixed. Summary: Demand took minutes on nodes with many times the promised memory

**Found by.** An outside test of freight.

**How it showed.** On three nodes of 2 GiB, 445,000 roads with 20,000 demands took over 150 s, while no node used more than 119 MiB. So did 120,000 customers around three hubs on one node.

**Causes.**

1. One cell routes all demand. But the graph spread as any other does at 8 MiB, and each cell then had only its share of the room.
2. The order of the hierarchy went through a hub's whole list for each customer that it eliminated, ran out of steps, and was given up.
3. The search that takes its place cleared two arrays of all vertices for each origin, however near its destinations were.

**Fix.**

1. A graph with demand stays on one cell until it needs more than a node's comfort. In a layout of format 18 that cell has 400 bytes an edge, where it had 208. Under manual batches a graph starts wide, so on large nodes each of its cells has as much.
2. From format 18 on, the list of a vertex with over 1,024 neighbours is tidied only when it is full, when its turn comes, and about four times at random while all its neighbours go.
3. A small search clears only what it has touched.

The first case now takes 12 s with its cluster's start and its load.

| option | why not |
|---|---|
| That room for every cell of every grid | On paper. A cell would count as large at 20,000 edges on any grid, so the graph would spread at once, and take its room on twenty small nodes to use it on one |
| Only staying on one cell | It leaves out manual batches |
| Hubs last, and never tidied | On paper. A thousand depots with 2,000 customers each would all stay in the graph to the end, although each has only a few roads |

**Cost.** Such a graph takes its memory on one node, and under manual batches up to twenty times as much in all. It moves later, when it is larger.

**What is left.** A graph that 0.4.0 has spread stays so, as does its restored copy. Load it anew. Without the memory, and in a what-if on a small gateway, [each origin is still searched](../betweenness-hierarchy.md#demand).

**Tests.** `a_graph_with_demand_spreads_only_once_it_has_outgrown_the_comfort_of_one_cell`, `the_demand_of_a_map_or_of_hubs_goes_over_a_hierarchy_in_the_room_of_any_grid`, `the_customers_of_a_few_hubs_take_a_few_steps_each`,
and `demand_between_neighbours_and_to_islands_is_exact_without_a_hierarchy`, which checks the scores of the third fix and not its time.
