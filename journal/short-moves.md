# A move in under a second

> Area: memory and growth. Status: current. Summary: where the pause of a move went, the hurried import, and why the new grid does not run beside the old one

**Problem.** A weighted graph of 740,000 edges that left the exact method, on 16 nodes of 64 MiB at 150 ms a round, had no result for 9.2 s.
The plan was to hide the copying behind a new grid that follows the log. The profile showed that the copying was a tenth of the pause.

Times on real clusters are from four cores of a busy machine. Before is a release build of afe359b5, and after a build with debug assertions.

## Where the time went

| from the last old result to the first new one | before, ms | after | what changed |
|---|--:|--:|---|
| export | 110 | 85 | the exact cell fetches its neighbours' ids ahead |
| the export is synced on three nodes, and the old cells stop | 5,700 | 0 | the new cells share nodes for a moment |
| transfer and apply | 1,300 | 235 | parts are asked for with their list |
| the import's page | 305 | 0 | the relay posts it |
| the import's job | 1,000 | 330 | two exchanges, and not six |
| the first job | 700 | 320 | two exchanges, and not four |
| **the gap** | **9,200** | **980** | |
| the next gap | 1,540 | 320 | nine seconds of updates were a bulk load |

That is the best run. With load averages of 100 to 400, others had 1.1 and 1.2 s. The simulation, in which computing takes almost no time, has 839 ms.

**The limit** of this design is one held message and four exchanges, which is 750 ms, and the export and the apply on top.

- **The disks.** The twelve new replicas were placed only if each could have most of a node. Eleven workers were free, so the move went by way of the disks.
  A busy graph's new cells now need only the room that they will take at once, if a roomy placement exists once the old ones have gone and half of the cluster's room is free. Balance spreads them then, which costs a copy of each cell that shared a node.
- **Calls are held both ways.** A list, three parts, and then sixteen at a time were four round trips of 300 ms. The first parts are now asked for by number, together with the list, and wait at the holder while it writes.
  A window sized by the round trip serves the rest, and checkpoints too. It takes its memory from the room of the cell that waits for it: up to half of what an import has yet to fill, and 4 MiB for a checkpoint. On a fast network it is as small as it was.
- **The page.** A relay posts no page of a published batch, and the import's batch is published. Each new cell asked for it.
- **The import's job** joined, waited for the answers, announced, told the homes, and waited for totals with a bound that nobody reads. A home hears joins before announcements and answers last, so a pair can go with the joins of its ends.
  The job then ends at its first cut. That cut counts every join as a new record, so its figure for memory may be above the forecast. The log keeps the forecast, and gives the cells another job.
  A graph at rest would keep that looser figure or get a result that nobody asked for, so only a graph in a stream is hurried, and none under manual batches.
- **The first job** changed the scale, which costs two exchanges. The import's last step does that now.

## What failed

- **Answering all early calls at once.** That is 14 MB for a queue of 2.5 MB. Loopback takes it. With 500 Mbit/s for all nodes together and packets of 1,500 bytes, frames were dropped, each cost a timeout, and the gap was 2.9 s.
  The holder now waits while its queues are half full: 1.4 s, of which the bytes take 0.45.
- **One part for each early call.** The holder answers one call at a time, and nearly half were for parts beyond the end. The simulation's gap was 1,024 ms. With three parts in each it is 835.
- **Sharing nodes in any cluster.** Five nearly full nodes then took 1.5% fewer edges of one graph than a test of refilling asks for, after balance had spread the cells. Whether the sharing caused that is not proved, as each change of timing gives that test other moves.
- **A fixed 4 MiB for an import.** Early parts of later exports then squeezed the window for the first. 4M weighted edges that went from 2×2 to 3×3 cells at 150 ms had a gap of 2.5 to 2.7 s, and 2.2 s with the cell's own room.

## Prices leave the exact method too

The exact cell exported its pairs without prices, and the auction found them again by evicting. In lockstep, 740,000 edges go to 2×3 cells, and the stream goes on:

| family | exchanges of the first job, without and with prices | least weight seen afterwards, of the last exact one | pairs undone in the first three |
|---|---|---|---|
| `weighted-dense` | 7, 2 | 0.76, 0.98 | 6,041, 303 |
| `market-freight` | 7, 2 | 0.77, 0.98 | 6,270, 274 |
| `city` | 4, 4 (2 with the scale) | 0.85, 0.98 | 3,698, 574 |

The carriers' prices alone left the first job of `market-freight` at six exchanges, so a load takes the rest of its pair's weight along.

## A grid beside the old one

Two designs let the old cells publish while the new ones are loaded. Neither is in the code.

**The new grid computes for itself, and takes over when it is level.** Edges and claims never depend on pairs, so both grids would agree on those. They do not agree on pairs.
The test `auction::moves::experiment` of commit 2f1c6ecd, with `SHADOW=1`, runs both on the same batches of 8,000 updates, and hands over after eight:

| 740,000 edges | pairs that a usual result undoes | that the handover undoes | weight after it, of the old grid's |
|---|--:|--:|--:|
| `city`, from the exact method | 169 | 1,711 | 0.993 |
| `market-freight`, from the exact method | 95 | 990 | 0.985 |
| `sparse`, from the exact method | 3,570 | 25,938 | 0.972 |
| `city`, from 1×3 to 3×4 | 1,768 | 8,934 | 0.986 |
| `market-freight`, from 1×3 to 3×4 | 192 | 2,144 | 0.992 |

So one result would undo 7 to 38% of all pairs, at a loss, and more the longer the copying takes. That breaks "a move changes no pair", and P10 wherever the new grid keeps it.
Every request would also have to be tagged and reserved for two grids, and the views of the batches in between would have to be spliced.

**The edges go ahead, and the pairs follow at the switch.** That keeps every promise. It hides the export and the apply of the edges, but not the import's job or the first one.
Here it would gain 0.1 of 0.98 s. It is the design for large cells, where those two are three quarters of the pause. It needs:

- a stage in which new cells have room and no jobs, which forced recoveries, drops and upgrades must all know;
- an export in stripes over several jobs, or the old cell still stops for all of it;
- the net changes since each stripe, for every method and for names.

That was more than could be built and fault-tested in the time.

## What still stands in the way

- **Large cells.** 8M edges that left the exact method on three nodes of 2 GiB had no result for 6.6 s before, and 3.3 s now: 0.8 s to export, 1.8 s to apply, 0.5 s for the import's job and 0.2 s for the first one. The count before it stopped the cell for 0.8 s.
- **Many vertices.** Joins and announcements have quotas, so 180,000 pairs take five exchanges on 2×3 cells, where they took nine.
- **Larger exports on small nodes.** Those 4M edges are 8 MB for each new cell, which is one round trip more, and four cores for fourteen nodes apply them.
- **A full cluster** still goes by way of the disks.
