# Betweenness: the disk as slow memory, in place of searching across cells

> Area: betweenness. Status: current. Summary: the disk as slow memory, so that no size of graph is a cliff; chosen ids

**Problem.** With room to spare, roads had a recall of 0.99. Just beyond that the result was noise, and the status said healthy. An
outside test of 4ee9d62 found Moscow (404,000 vertices) at two samples and a recall of 0.21 on three nodes that were 73% full, and a
freight network of 3M vertices in several tiers at 800 rounds and 0.27. There were nine ways to search, each for the graphs that the one
before could not hold, and the last had room for two or three sources.

Figures are single runs of `crates/measures/betweenness/examples/accuracy.rs` on three busy cores, unless they say otherwise. Trust the counts, and
not the seconds. [earlier-figures.md](earlier-figures.md#betweenness) has the commands and the sweep over families and sizes.

## The options

| option | why not |
|---|---|
| Eliminate independent sets of vertices, round by round, and gather what is left | On paper. It strips the customers, but those with two depots leave shortcuts: our tiered network keeps 229,000 vertices and 2M edges. That moves the cliff, and does nothing for grids. |
| More sources in the waves that cross the cells | On paper. One source sends about 100 MB for 5M edges, and hundreds are needed. |
| **Send every cell the whole graph, and let memory be a cache for its disk** | Chosen (4bd3305). A read from the page cache took 0.6 µs, where a round takes milliseconds. |

So bands, waves and the fetching of lists are gone; 4ee9d62 has them. There are three searches: of a contracted core, from sources (which is
exact if they are all the vertices), and between pairs. Each is written once, on arrays that are in memory if they fit and otherwise
behind a cache. The crate went from 7,715 lines to about 6,800. Misses follow from lengths, so they are the same in every replay, and count
as work.

**The price** is traffic and disk that grow with the whole graph on every cell: 1.2 GB of messages for a warm job of the tiered network on
twenty cells. We have measured only with a free page cache. Where a memory limit counts that too, the search reads the device, and is slower
by as much as that is.

On real one-core machines a million pairs took the tiered network 32 s a result, against a target of 30. With 640,000 its recall is 0.966 in place of
0.969, and a cold job takes 202 CPU-s in place of 250.

## Eliminating, but on each cell

The first idea came back in a smaller form. Each cell sets aside one independent set of vertices of degree up to four, and joins their
neighbours directly. We built that for sources, whose labels then fit in memory, and had guessed that sources would win on tiers. They
lost, and the elimination helped pairs most, as most of their steps had led to customers.

| tiers with slow trunk routes, 300,000 vertices, 1 to 2 CPU-s a cell | samples | steps a pair | recall |
|---|--:|--:|--:|
| sources | 258 | | 0.725 |
| pairs on the graph as it is | 14,339 | 2,104 | 0.823 |
| **pairs with the fringe set aside** | 68,749 | 539 | 0.910 |

The halves of that reference agreed on only 0.911. At 3M vertices a source of the reference took over three seconds, and 64 of them agreed with
another 64 on 0.72. So `workload` now has a reference by pairs too (c929e62), with plain Dijkstra from both ends.

Sources remain for grids and maps. They number the vertices tile by tile, so that a search's frontier touches few pages. The grid of 3M
vertices got 60 sources in 67 rounds and a largest error of 0.00001, where bands had 42 in 825 rounds and 0.00003. But it takes 370 CPU-s and
not 114. Sources scale a path's count by a cubic in place of a line, to quieten their neighbours. We did not measure the two apart.

## Roads: four small cliffs

| Moscow, three cells of 22.6 MB | method | sources | recall | CPU-s |
|---|---|--:|--:|--:|
| contraction may use all the room, and spill its tapes | sources | 513 | 0.964 | 38 |
| **and ordering takes 40 bytes a vertex and 48 an edge, not 74 and 62** (6895ea5) | contraction | 4,097 | 0.994 | 10 |

We had blamed the tapes. It was the ordering that did not fit, so it stopped at once, and nothing contracted. Its stages were charged as if they
ran together.

| a weighted grid of 597,000 edges | three cells | six cells of 13 MB |
|---|--:|--:|
| the same | 279 sources, 0.928 | |
| the regions' copy of the graph waits on disk during the search (c6c7cbb) | contraction, 0.956 | 228 sources, 0.884 |
| **the core's edges overflow to the disk** | | contraction, 0.935 |

That reference's halves agree on 0.942, so 0.96 is about the most that it can show. The last step cost Moscow nothing: 6.8 against 6.9 CPU-s.
The core's vertices must still fit, at 112 bytes each. We reckon that roads pass that only on 64 cells that are nearly full, and have not tried it.

## A cliff the other way

A tiered network in which few customers have two depots contracts well, and was ranked badly for that very reason: a regional hub's score rests
on the handful of samples below it. The error bound did not show it, as the largest hubs set that. The lanes of noise do, if they are
summed by size of score.

| graph | relative error near rank 1,000 | two seeds agree on: contracted | as it is |
|---|--:|--:|--:|
| Bremen; roads with airports | 0.01 | | |
| `hubs`, 3M | 0.11 | | |
| tiers, 60,000 vertices, a quarter with two depots | 0.41 | 0.681 | 0.953 |
| tiers, 300,000 vertices, a tenth | 0.55 | 0.764 | 0.977 |

So a new contraction is given up above 0.15 (fa68941). That is a fitted constant, and these are all the points that it was fitted to.

## Nodes that fail more often than jobs end

Three nodes ran jobs of about 11 s, and one was killed every 8 s, in turn, for 150 s. There were two results, and none in the last 71 s. A job
gets no checkpoint while another is pending, and the next job began before that was stable. So a lost cell had two jobs to do again. Now a
long job waits up to 15 s for the last checkpoint (eefe57f), and the same run had seven results, at most 31 s apart. A cell still has to live
for one whole search: saving within a job was not tried.

## Chosen ids

Whoever knew the seed could give all vertices one home, which took a node of 64 MiB to 152. Drawing a new hash when a cell overflows would not
do, as the gateway must know an edge's cell before the graph is known. So a request is charged to the cells that it really goes to, and the room follows
the fullest (0fbed1e). The same attack now gets 507 after 207,134 edges, at a peak of 44 MiB. A weighing had estimated new vertices from a
seeded sample, which chosen ids could avoid. It now counts every end that a cell does not know, which overstates a load under manual batches.

## What is still rough

A small world without hubs has no vertex that stands out, and its pairs are dear. For `ring` with 300,000 vertices on three cells two seeds agree
on 0.60, from 35,000 pairs, and on 0.33 from 96 sources. The result says `rough`. So does a large grid's, although its scores are close,
since the bound must allow for what no source saw. One pair in 64 that does not meet, as on a long path, sends a small world to sources,
whose labels may then not fit in memory. That is the slowest case: at least 64 sources, however long they take.
