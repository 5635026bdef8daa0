# An exact solver that goes on from batch to batch

## The problem

The auction searches by undoing published pairs. So it ends 2 to 4% short with weights, undercuts the switch cost, and churns. A graph that fits one cell can be searched in memory instead.

## The design

`matching/src/solver/mod.rs` has the rules, and says why every job ends. Three choices were made by argument.

- **It stores no edge.** It reads [the facts](facts-and-timelines.md), so its saved state is 17 bytes a vertex.
- **It keeps a working matching beside the published one.** Taking unfinished changes back at the end of a job would redo them in the next, perhaps for ever.
- **It publishes chains, and not connected parts.** Fleets join most changes into one part, in which one unfinished change would hold up all.

## Figures

All are single runs of `study FAMILY --exact --edges 1000000 --cell-mib 700` on a shared machine, in CPU time. The load has 40 batches, and a job of the stream 400 updates.
Each graph that came to rest had the reference's optimum. No cluster has run the solver.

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

## What is left

- A search that reaches a fleet from the carriers' side reads all its edges. A fleet that gains thousands of places is therefore exact only some jobs later.
- The default switch cost, 3% of the pairs' mean weight or cost, has not been compared with others. It falls to 0 in the first job without updates, which undoes many pairs. In a slow stream it should wait for some seconds of batch time.
- A vertex is charged 272 bytes beyond its record, so a sparse graph takes several times the auction's room.
- A move brings pairs and no prices, so the solver starts cold.
- If a claim ends on a carrier with more claims than places, its pair must go for no gain. A promise of steadiness has to exempt that.
