# Closures, demand, all scores and what-ifs

> Area: the matching. Status: current. Summary: closures, demand, all scores and what-ifs

A ranking over all pairs follows the density of the map, and says little of where one company's freight goes. A closure was a delete, which the next travel time undid.
To try a change, a planner had to make it, or load a copy.

## Where a closure and a demand are kept

| option | outcome |
|---|---|
| a table of their own for closed edges, which the searches take for deleted | rejected unbuilt. The ends of a closed edge would stop counting as vertices, which changes every score, and would return at random places in the order |
| a table of its own for demand | rejected unbuilt. Reserving, weighing, forecasting and numbering would each have needed a second version |
| marks on the store's records | chosen. No record grows, and a demand is charged as an insert is. The price is memory: a pair takes as much room as an edge |

A move or a backup must not part a closure from its edge, as a `close` of an absent edge does nothing, and a backup's parts are restored in any order.
So a cell exports a closed edge as one marked insert, and a backup writes its two lines into the same part. A backup of betweenness now has the measure's own cells apply the log's tail,
since whether an insert leaves an edge closed depends on the checkpoint.

## How demand is routed

Every cell gathers the whole graph, and runs Brandes's algorithm from its share of the origins, in paged arrays. A search ends at its farthest destination. That is exact in any room.

That is now only the way of cells that have no room for [a hierarchy](betweenness-hierarchy.md). It is far from the target of a million pairs among 5,000 depots in one CPU-second. That needs the regions, with the depots kept in the core, and then a hierarchy on the core.
The regions were not used. The order would have to ignore the demand's records, and the shares on the tapes are `f32`, whose errors add up near the one part in a million that is promised.

## All scores

Each job of format 17 writes every edge's score to the view of its store, beside the vertices' scores. That is one more entry for each edge that any path takes.

The first version had a second paged list for the edges, and set two more pages aside for it. Those 33 KiB made the smallest cells give up a contraction that they had managed before,
which `sampled_details_are_within_the_bound_by_every_method` showed. One list now has both, with a vertex as a loop.

## Where a what-if runs

| option | outcome |
|---|---|
| as a job, by way of the log | rejected unbuilt. Under manual batches it would never be answered, and a reader could fill the log |
| in a cell, between jobs | rejected unbuilt. It has the most memory, but a reader would hold up the graph's results |
| at the gateway, from the views | chosen. It is a plain read, and one search serves it and the demand. But a gateway has little memory, so a large graph is paged and slow, and each gateway has a turn of its own |

These are the CPU-seconds of three nodes of 256 MiB, in one run of the development build on a busy machine. The graphs are weighted grids without a quarter of their edges,
and each origin ships to 1,000 vertices all over. The what-if closes the busiest edge, and its cost equals that of really closing it.

| vertices | edges | origins | a job | a what-if |
|--:|--:|--:|--:|--:|
| 10,000 | 14,810 | 100 | 0.2 | 0.8 |
| 90,000 | 134,533 | 20 | 0.6 | 4.2 |

## A reader who waits for a tiny graph

Closes were at least a second apart for any graph that skips batches. While a reader waits, they are now four jobs apart, and at least 100 ms.
That alone left a median of 260 ms, as the leader heard of the reader only with the gateway's next call, and the standing one waits for 250 ms. So the gateway now makes a call at once.

## What a result and a what-if cost

- A pair with demand takes as much memory as an edge.
- One cell computes each result of a graph with demand, if it has the memory: about 120 MB for 440,000 roads and a million pairs. A million pairs among 5,000 depots in a large city then take a few seconds.
- Otherwise, and for graphs that are not like road maps, the cells share the origins, and search from each as far as its farthest destination. A few hundred
  warehouses are then still quick, but thousands of origins that ship across a large city take minutes. A search that does not fit its cell uses the disk, and is slower still.
- A what-if runs on the gateway that is asked, which does all that twice. It has about 2 MiB, and a sixty-fourth of what the node has beyond 64 MiB. It needs
  about as much as that cell for the quick way, and 100 bytes a road to search in memory. With less it uses the disk, and is many times slower. So ask a gateway with much memory about a large graph.
- Without demand, a what-if of a graph with over 4,096 vertices may be from a sample. That is smaller than the ranking's, so its `before` can differ from the published score.
