# Betweenness: graphs that do not contract

> Area: searching for betweenness across cells, which the disk replaced. Status: gone. Summary: graphs that do not contract. Sampling pairs and sources has stayed

*Waves and the fetching of lists have since been removed: see [the disk as slow memory](betweenness-disk.md).*

The first version searched such a graph from a few sources, by waves, as soon as one cell could not gather it at 108 bytes a
vertex. That kept the promises and little else. A small world of 100,000 vertices on eight cells took 793 rounds and 3.1 GB of
letters for a bound of 0.24. A complete graph of 2,000 vertices would have filled a disk, and nothing limited a job's rounds,
while the log cannot be cut until it ends.

All figures are from `crates/measures/betweenness/examples/accuracy.rs`, single runs on a busy machine (load average 50 to 160): trust the
counts, and not the seconds.

## Pairs or sources

Barabási–Albert and Watts–Strogatz graphs of 30,000 vertices on three cells, with the same budget of visits, against NetworKit's
exact scores. Each entry is the recall of the top 1,000, and the bound.

| way | hubs, equal weights | hubs, weights to 100 | no hubs |
|---|--:|--:|--:|
| sources, counted evenly (f4fe8a1) | 0.855, 0.0133 | 0.883, 0.0096 | 0.719, 0.0041 |
| 3,334 sources, linear scaling (e55f4f6) | 0.941, 0.0077 | 0.937, 0.0133 | **0.936**, 0.0018 |
| random pairs, searched from both ends (e55f4f6) | **0.957**, 0.0028 | **0.974**, 0.0041 | 0.874, 0.0014 |

We expected pairs to win every small world. They lose where there are no hubs to meet at, and linear scaling, which is three
lines, closes most of the gap elsewhere. So both stay, and each job tries 64 pairs: it takes pairs if one costs under a 24th of a
source. That is about where the columns change sides.

A pair's search crosses edges in the order of their midpoints, so a hub's heavy edges are never read. Counting ties as it went
would have needed a cut that each path crosses exactly once, which that order does not give. Instead it keeps every tight parent,
and counts paths afterwards on the few edges that lead to a meeting.

Gathering also became leaner: numbers by home in place of a table of ids, and 56 bytes a vertex for sources or 16 for pairs.

## When no cell can gather the graph

| option | why not |
|---|---|
| Keep a pair's labels at the vertices' homes | One round a hop, but each pair's radius and best path must reach all cells in every round. On paper. |
| Keep them at the searching cell, between rounds | About 45 kB a pair, of which nothing is shared, and a second search to write. On paper; it may take less CPU. |
| Own vertices by the order, and run Dijkstra within each cell | Fine for distances. But on a grid, tied paths cross a ragged border hundreds of times, and counts must follow each crossing. On paper. |
| **Fetch lists into a shared atlas, and run each search again in every turn** | Chosen. It is the same search as on a gathered graph, and hubs are fetched once. The price is that a pair is searched about ten times over. |

On a small world of 3M vertices with weights to 100, and twenty cells:

| | pairs | bound | rounds | CPU-s |
|---|--:|--:|--:|--:|
| f4fe8a1 | refused as full | | | |
| whole lists (just before e55f4f6) | 12,488 | 0.016 | 178 | 124 |
| lists in parts, with the weight of the way onward (just before 92fa3cc) | 21,150 | 0.012 | 167 | 99 |
| bolder guesses, and pairs join for 80 turns and not 32 (92fa3cc) | 35,100 | 0.009 | 199 | 171 |

The last has a recall of 0.927, against two samples of 524,288 pairs that agree on 0.974. We had guessed that the second step
would give six times the pairs. It gave 1.7: the atlas still holds about 18 kB for a pair that is under way. A controller that set
the pace of new pairs from the atlas's pressure did worse than a fixed pace, as demand follows a pair's joining by ten turns. With
equal weights a search must finish whole levels, and the same graph got 16,500 pairs, of which about 2% were abandoned, for a
bound of 0.031.

## What was left to waves

Grids, and anything with a long path, once no cell can gather them. Lists at the homes halved their rounds. They turned back after
10,000 rounds (three minutes' worth under `--round-delay`) or 256 MB from one cell, and added the share of the targets that they
missed to the bound. That is a poor answer in place of a stalled log.

| graph | cells | before | after |
|---|--:|---|---|
| small world, 100k | 8 | 793 rounds, bound 0.24 | 26 rounds cold and 10 warm, bound 0.003 |
| the same with a path of 50,000 | 8 | not run; four rounds for each hop | 26 rounds, bound 0.07 (scores reach 0.44) |
| grid of equal weights, 250k | 20 | 7,449 rounds, bound 0.22 (12 cells) | on nodes of their own 26 rounds, bound 0.0012; on shared ones 1,973 rounds, bound 0.16 |
| grid of equal weights, 3M | 20 | refused as full | 6,548 rounds, 3 sources, bound 1 |
| complete, 1,500 vertices | 20 | waves; 1,000 vertices took 4,382 rounds and 57 GB | 14 rounds, 0.27 GB, exact |

The 3M grid's answer was honest and useless, so grids are now searched in [bands](betweenness-bands.md). Waves still take a deep
graph that has a giant vertex, or whose rims cannot be made wide enough, such as a small world with a long path. There the bound
may still be 1.

## Small worlds that meet at a bridge

A pair on two sides of a bridge searches much of one side, and is abandoned. For three worlds of 330,000 edges in all, beside
200,000 lone edges, on twelve shared nodes, the bound was 0.025 to 0.063, where a single small world beside them gives 0.002 or
less. That is honest, but the lost pairs are the very ones that make the bridges score, so those rank too low. A few sources
beside the pairs would find them. We have not built that.

Such pairs have since been finished from one end, and a few stand for all. With two worlds of 40,000 vertices beside lone edges, the bridge came first in all 20 results by pairs,
and its score was within 6% of the true one. `a_bridge_between_two_small_worlds_ranks_first_and_is_not_underrated` tests that.
