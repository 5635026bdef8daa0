# Moving a graph to another grid

**Problem.** A graph's grid was fixed on the cluster's first day. Three nodes that were full at 3.0M edges held 8.12M once they were six, and
8.13M once they were nine: new workers could take a cell each, but there were never more cells. Nor could a small graph start small, or memory
be changed, as both are part of what a cell is built from.

All times below are from three cores of a machine that others kept busy, with load averages of 35 to 165. They compare options, and no more.

## How the new cells get their data

| option | for | against |
|---|---|---|
| Split each cell along a further bit of the hash | little data moves | only doubles, and cannot shrink or change memory; every measure must split its own state |
| Build the new grid beside the old from a checkpoint, let it follow the log, and switch | the copying is outside the pause | needs room for both for long, so a full cluster cannot; every request is tagged and reserved twice; the pairs must still be carried over at the switch |
| Stop the old cells, save their export as a checkpoint, start the new | needs no spare room | the pause includes the syncs and two rounds of heartbeats: 901 and 1,160 ms |
| **The same, but start the new cells at once, from unsynced exports, where there is room for both** | 428 and 473 ms | two modes, which differ in one field |

The figures are the longest gap between results, in two runs each, while 3 nodes became 12 under 2M edges and 10k updates a second (commit cdacb93).
Both of the last two are in the code, as a full cluster needs the first. The first two were rejected on paper. The copying that the second
would hide is small. For 12M edges going from 3×4 cells to 7×7, in one process:

| | CPU for one replica of all cells | for one cell |
|---|--:|--:|
| export | 0.90 s | 75 ms |
| read and import | 2.57 s | 52 ms |
| the first job, which the second option would also wait for | 1.96 s | 40 ms |

With all 128 nodes of that move on the three cores, which the stream alone overloads, the gap was 12.6 s and the move was over 24 s after `add`.

The pause also grows with the size of a cell, so with cells of gigabytes it will be many seconds, and the second option is then the way to go.

Three choices kept the change small.

- **A new layout is a new entry in the catalogue, with a new number.** Relays, messages, checkpoints, placement and replay then need nothing new,
  and whatever is still on its way for the old layout names a number that is refused. The gateway tags such a request again.
- **The first job has the old layout's last batch number, and is not published.** A batch of its own would have closed a manual batch, and would
  have shown an idle graph's readers a result that nobody asked for.
- **The past of the views moves too.** The alternative was to keep the old cells for the minute that results stay readable, and to compose
  `changes` from two differently split views. That holds a full cluster's memory for just the minute in which it is wanted.

An open manual batch cannot be closed to make way, so the new layout inherits it: the log tags those requests afresh as it feeds the relays.

## Knowing that it fits

An acknowledged overflow is a crash loop, so the log needs a bound on cells that do not exist yet. The measure's own worst case, that of edges
which share no vertex, is several times what a dense graph takes, and would keep a full cluster from ever spreading. At first the old cells' need was
scaled (`rounds/src/regrid.rs`), which assumes that a fresh hash spreads the graph as evenly as the old one did. It does not if two hubs meet in one
row, if the graph is mostly capacities, or if its ids were chosen against the new hash. The first three options were weighed on paper.

| option | why not |
|---|---|
| Keep the hash, so that each new cell is part of an old one | It proves only that a new cell is no larger than an old one, so a full node could never take two. |
| A tail bound, from the degrees | Cells would have to keep their sum of squares, and to be safe it puts all large hubs in one row. |
| Measure during the import, and go back if it does not fit | Updates have been acknowledged for the new layout by then, and may no longer fit the old one. |
| **The old cells count, before the entry that begins the move** | Chosen (4527772). It costs one pass over the links, and a refusal changes nothing. |

A cell knows where each of its edges will go, but not whether another cell brings a record of the same vertex to the same place. So it gives two
bounds, of which one is close for sparse graphs and one for dense. Each figure is a share of what the fullest new cell then needed, for 60,000 edges
and four pairs of grids (the graphs of `a_moved_graph_fits_its_forecast_and_nearly_fills_it`):

| graph | scaled | counted |
|---|--:|--:|
| lone edges; a path | 1.00 to 1.62 | 1.00 to 1.08 |
| a complete block; random and skewed | 1.00 to 1.46 | 1.00 to 1.08 |
| one hub; two hubs | **0.90** to 4.27 | 1.00 to 1.24 |
| capacities alone | **0.89** to 4.39 | 1.00 |
| ids aimed at one new cell | **too low, by up to the number of cells** | under 1.25 |

So scaling was also far too high at times, and could refuse a drain that would have fitted. It now only chooses the layouts that are worth counting.

The cells go on while they are asked. Updates that they may not have had are charged at their worst, all to one cell, and the ledger does that once
more when it applies the entry. An open manual batch could be millions of those, so the leader has it weighed first, which tells it how far the cells are.

A cell of betweenness cannot be asked during a job, and a large graph has one nearly always. But it hashes each edge and each vertex on its own, so
with a secret seed eight standard deviations bound any graph, and it is not asked. Under manual batches it is, for this reason: the outside checker
found that two calm clusters which moved a graph after the same batch disagreed from then on, against P6. The fresh seed was the cause. There it now follows from
the last one, and so can be known.

## Changing no pair

The pairs were always handed over. But the new cells' first job had to prove its bound from cold prices, and could change pairs to do so. Any
later job, even an empty one, then searched afresh and found what the old grid had given up on. We first froze only the result: the first job takes over the
old bound and runs no solver, and nor does any job without updates once the search has ended. That keeps the letter, but in a stream the move still showed.

| pairs undone in 30 jobs of 500 updates; weight over bound | no move | from 2×2 to 4×4, cold | **with the prices** |
|---|--:|--:|--:|
| `wide` | 3,494; 0.991 | 9,063; 0.740 | 3,450; 0.991 |
| `fleets` | 2,594; 0.982 | 12,457; 0.808 | 2,127; 0.982 |
| `weighted-dense` | 1,476; 0.986 | 1,438; 0.906 | 1,486; 0.987 |

These are of 500,000 edges in one process, one run each, before prices were annealed. Each old home now exports its vertices' prices, for 19 bytes a
vertex, and the copies learn them as they join (9b3c51e). The temperature and the width of the search go along too.

## A refusal that changes nothing

`up --memory` moved one graph after another to fewer cells, and gave up when none was left. Three graphs of 100,000 edges that could not fit 28 MiB
were refused after 15 s, with all four layouts changed. Copying the data folders and putting them back would lose any write that a client had made meanwhile.
So the leader now makes all the moves on a copy of the ledger, with the cells' counts, and begins only if that ends in a fit. The same refusal takes 2 s.

Lowering the cap node by node, by editing the configuration, could still get stuck with a graph that would have fitted: 200,000 edges, from 96 MiB to 40.
The first node's cell went to a neighbour, the second's had nowhere to go, and a cell that runs nowhere cannot be given a smaller layout. So `roundhouse resize`
asks the log first, as `up --memory` does.

## What fits afterwards

`crates/bench/growth.sh room`, with the planted graph, on commit 5192985:

| nodes | before | grown | a new cluster of that size | highest peak |
|---|--:|--:|--:|--:|
| 3 to 12, of 64 MiB | 6.2M edges | 28.3M, on 3×3 | 10.5M, on 2×3 | 56.0 MiB |
| 32 to 128, of 32 MiB | 11.6M | 51.2M, on 7×7 | 51.1M, on 7×7 | 31.8 MiB |

The grown cluster of 12 holds more than a new one, because it does not start running two replicas of each cell, and leaves out the three nodes
that also hold the log. Giving it the new cluster's layout would have added little to what moving its three cells gives.

## Wrong guesses

- **That an insert which finds no room can be told so.** A graph on one cell, or on a cluster whose memory had just been raised, got 507
  with most of the cluster empty, because the leader had not yet looked. A refusal now makes it look, and is 429 if there is a better grid.
- **That parts can be fetched one after another.** With 150 ms on every message the gap was 9.5 s. With up to sixteen on their way it is 3.3 s
  (commit 5192985), so on such a network the move still misses a deadline of 2 s.
- **That the old cells' memory can be counted like a dropped graph's.** The simulation found nodes that had given out 170% of their room: a
  node stops the old cells before it starts the new ones, so it needs the larger of the two and not their sum.
- **That every log node can make the first state from the configuration.** It cannot if the seed is secret, or if memory has changed when it
  replays the log from the start. The first leader now writes that state into the log.
