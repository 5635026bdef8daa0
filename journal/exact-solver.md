# An exact solver that goes on from batch to batch

> Area: the matching. Status: current. Summary: an exact method for a graph in one cell, and when a graph has it

## The problem

The auction searches by undoing published pairs. So it ends 2 to 4% short with weights, undercuts the switch cost, and churns. A graph that fits one cell can be searched in memory instead.

## The design

`matching/src/solver/mod.rs` has the rules, and says why every job ends. Three choices were made by argument.

- **It stores no edge.** It reads [the facts](facts-and-timelines.md), so its saved state is 17 bytes a vertex.
- **It keeps a working matching beside the published one.** Taking unfinished changes back at the end of a job would redo them in the next, perhaps for ever.
- **It publishes chains, and not connected parts.** Fleets join most changes into one part, in which one unfinished change would hold up all.

## Figures

All are single runs of `study FAMILY --exact --edges 1000000 --cell-mib 700` on a shared machine, in CPU time. The load has 40 batches, and a job of the stream 400 updates.
Each graph that came to rest had the reference's optimum.

| seconds from the empty graph to the optimum | one search for each defect | **short searches, then all trees at once** |
|---|--:|--:|
| `city` | 77.5 | 3.2 |
| `sparse` | not within the run's 150 | 14.9 |
| `nested` | 15.4 | 5.8 |
| `tenders` | 8.3 | 2.8 |
| `fleets` | 5.0 | 2.9 |
| `windows` | 4.3 | 4.2 |
| `dense` | 1.5 | 1.2 |
| `weighted-dense` | 1.0 | 1.6 |

The first column is the commit "Split a matching's facts from its method, and add an exact solver". The wrong guess was that later searches would stay local once the first had lowered the prices.
When a city goes from too few cars to too many, each of 8,000 spare cars searched nearly all of it. Trees that grow together share that work, but must read the edges of a felled tree again.

| a calm stream | µs an update: facts + solver | exact results of 100 | longest job, ms |
|---|--:|--:|--:|
| `city` | 0.4 + 0.3 | 100 | 2 |
| `weighted-dense` | 1.4 + 1.8 | 100 | 7 |
| `dense` | 1.4 + 4.2 | 100 | 20 |
| `tenders` | 0.8 + 6.3 | 100 | 71 |
| `sparse` | 1.4 + 80 | 100 | 239 |
| `nested` | 1.2 + 171 | 95 | 165 |

With short searches of 512, 4,096 and 32,768 looks, `city` took 4.7, 3.2 and 12.6 s. The first and the last ran on busier cores.
Without the cap on work, its longest job of the load took 1.0 s in place of 0.33, and that of `sparse` 3.7 in place of 0.55.

## A bug that the random histories found

A fleet with half the places at twice the price has the same part of the bound, so its loads' parts were not counted again, and the bound was too high. That part is now rescaled when places change.

## Sharing the work of a job

Single runs of `study FAMILY --exact`, on busy cores. A figure is the seconds from the empty graph to the optimum, with the load in ten batches.

**Short searches that fail.** After a bulk load nearly all do, and they used up each job before the long search began. Now they are cut to a sixteenth once sixteen more have failed than the others have earned.

| 1M edges | all get their full length | cut short |
|---|--:|--:|
| `city` | 1.7 | 1.1 |
| `weighted-fleets` | 3.4 | 1.8 |
| `tenders` | 1.7, and 0.70 of the best at the end of the load | 1.6, and 0.94 |
| `sparse` | 7.6 | 9.0 |

**Long searches that are cut off** must grow their trees again in the next job. With 4M looks a job, `windows` at 5M edges stayed under 0.95 of the best for two minutes.

| 2M edges | 4M looks a job | 16M | no cap | **5M, doubled after each inexact result** |
|---|--:|--:|--:|--:|
| `tenders` | 6.1 | 3.2 | 3.2 | 3.3 |
| `windows` | 12.6 | 4.4 | 4.2 | 6.2 |
| `weighted-dense` | 3.6 | 3.2 | 3.5 | 2.5 |
| `city` | 4.4 | 2.7 | 8.4 | 2.5 |
| `sparse` | 42 | 25 | 37 | 24 |
| longest job of any | 1.0 | 1.1 | 12.7 | 1.1 |

The last column counts an event as 40 looks, and the others as 16. The work doubles twice at most in a stream, three times at rest, and not in a bulk load.
Its loads ended at 0.80 to 0.97 of the best with 32 more looks for each update, so they now get 96. Keeping the trees from job to job would be better, but they would have to be saved and to survive updates.

## Great fleets

One fleet has an edge to each of 12,000 loads, and its capacity goes from 1 to 4,000, 10 and 8,000. Figures are millions of looks until each is exact.

| | 4,000 | 10 | 8,000 |
|---|--:|--:|--:|
| its price falls until enough loads want it | 187 | 4 | 339 |
| the same, and searches read only a list of its 64 best edges | 244 | 4 | 372 |
| its price falls to 0, and the trucks search first; with those lists | 137 | under 1 | under 1 |

The wrong guess was that reading the fleet's edges was the cost, so the lists were dropped. The cost is that thousands of loads seem equally near, and each search visits them all.
A load joins a fleet at the highest price that it can have. A search now lowers that price when it first meets the load, which puts it back in its true place.
Before that, closing one of two fleets beside 30,000 loads took 10.7 s under manual batches, and beside 120,000 over 100 s. Beside 60,000 it now takes 0.2 s.

From the carriers' side the search is not mended, and [scaling](scaling.md) takes over. When 2,000 trucks arrive beside a fleet of 50,000 edges, each takes a load from it and then searches through it.

| tried | millions of looks |
|---|--:|
| the lists of best edges again | not exact in two jobs |
| and raising the price of each load that the fleet reaches | 165 |
| and lowering that of its truck first | 140 |
| in place of all that, the fleet's price falls to 0 | 91 |

None came near the few million that a job has, and why so many edges are still read was not found. None was kept. The second did cut the first change of capacity above to 52.

## The default switch cost

1M edges, with one update for 1,000 edges in each job. Entries are the share of the best weight, or the cost over the least, and the percent of pairs undone in five jobs.

| share of the mean weight or cost | 0 | 1% | **3%** | 10% |
|---|--:|--:|--:|--:|
| `city` | 1.000, 0.53 | 1.000, 0.46 | 1.001, 0.33 | 1.003, 0.18 |
| `tenders` | 1.000, 4.9 | 1.000, 3.8 | 0.998, 2.8 | 0.988, 1.2 |
| `weighted-dense` | 1.000, 16.1 | 1.000, 4.1 | 0.998, 2.3 | 0.988, 1.0 |
| `weighted-fleets` | 1.000, 5.4 | 1.000, 2.8 | 1.000, 2.5 | 0.997, 1.5 |
| `dense` | 1.000, 0.93 | 1.000, 0.71 | 1.000, 0.71 | 1.000, 0.72 |

At 10% two markets lose over 1% of their weight, and at 3% none loses a quarter of that. It is 0 for a small graph, a load and a rest, so that whoever asks once gets the optimum.
A cell has no clock, so a rest is eight jobs without updates, which the leader puts half a second apart.

## When a graph has this method

The method is a field of the layout, so a change of method is an ordinary move. The first rule was that every created graph starts with it, and leaves when it is full. That broke five older assumptions:
a restore into an equal cluster, a quota, the room of neighbours, writes while a node is away, and [equal runs under manual batches](bugs/method-follows-requests.md). All come from its 300 bytes a vertex.
So exactness is now something that a graph has only while memory is to spare, and gives up before anyone gets 507.

## On clusters

Three nodes of 1 GiB with one replica, on six cores of a busy machine, one run each of `roundhouse bench`. All checked results were correct.

| | freshness p99 | longest gap | |
|---|--:|--:|---|
| `city`, 1M edges, 100k updates a second | 48 ms | 105 ms | 7.0 CPU-s a million; cost within 1.0011 of the least |
| the same, and every pair is deleted every 5 s | 245 ms | 198 ms | |
| `city-crowded`, 5M edges, 50k a second, its node killed or paused | 1,118 ms | 1,238 ms | |
| `tenders`, 5M edges, 50k a second | 136 ms | 505 ms | 0.998 of the best; 0.99 came 4.7 s after the load |

Beside 0.3.0 on a machine that ran nothing else, three runs of each in turn. The commit is 692b547b, which has [a second replica](second-replica.md). The host held up the last two runs of 0.3.0.

| three nodes of 1 GiB | 0.3.0 | the exact method |
|---|--:|--:|
| `city`, 1M edges, 100k a second: freshness p99, ms | 33, 34, 33 | 32, 34, 29 |
| longest gap, ms | 29, 31, 48 | 49, 101, 41 |
| CPU-s a million | 17.0, 17.0, 16.8 | 7.5, 6.9, 5.8 |
| mean cost over the least | 1.008, 1.006, 1.006 | 1.001 in all |
| percent of pairs undone in a result | 0.40 in all | 0.15 in all |
| `weighted-dense`, 5M edges, 50k a second, with kills and pauses: freshness p99, ms | 2066, 2772, 2506 | 686, 890, 651 |
| longest gap, ms | 2329, 2962, 2709 | 727, 713, 710 |
| CPU-s a million | 41, 54, 50 | 18, 18, 16 |
| share of the best weight | 0.992 in all | 0.998 in all |

Taxi trips give the next two. Each load has its nearest trucks, and `unmatched_cost` is 900.

| about 1M edges: seconds from the last receipt to the optimum | Roundhouse | SciPy from scratch | OR-Tools |
|---|--:|--:|--:|
| 83,000 loads of 12 edges, and 1.3 trucks a load | 1.4 | 11.8 | 15.5 |
| the same with 0.9 | 1.8 | 17.3 | 13.4 |
| 20,000 loads of 50 edges, with 1.1 | 1.4 | 1.8 | 3.1 |

| 20,000 standing loads, 65,000 updates a second | the auction of 0.3.0 | the exact method | SciPy every 2 s |
|---|--:|--:|--:|
| cores, of all nodes | 0.83 | 0.30 | 0.31 |
| pairs missing | 66 to 293 | 0 | 0 |
| loads with another truck after 2 s | 41% | 39% | 36% |

The aim was half of SciPy's CPU. The solver is about a fifth of the profile, and the kernel 38%, mostly waking threads. So the rest must come from the runtime.

## What is left

- Without weights, paths are long and ties are everywhere. At 2M edges `sparse` takes 106 µs an update, `nested` 226 and `layers` 272, and 63 to 93% of their results are exact. `tenders` has 87%.
- Searches from the carriers' side still read all edges of each fleet that they pass, until [scaling](scaling.md) takes over.
- A vertex is charged 272 bytes beyond its record, so a sparse graph takes several times the auction's room.
- A move brings pairs and no prices, so the solver starts cold.
- If a claim ends on a carrier with more claims than places, its pair must go for no gain. P10 exempts that.

## Beyond one cell

The auction publishes chains of evictions half done, so it breaks P10 even without a switch cost. [blocks.md](blocks.md) takes the solver to a grid, and [filter.md](filter.md) filters the auction.
