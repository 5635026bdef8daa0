# Moving a graph to another grid

> Area: memory and growth. Status: current, with older figures. Summary: moving a graph to another grid while it runs, and knowing that it will fit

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

The pause also grows with the size of a cell, so with cells of gigabytes it is many seconds. [A later note](short-moves.md) shortens it, and measures the second option.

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
which share no vertex, is several times what a dense graph takes, and would keep a full cluster from ever spreading. So the old cells' need is
scaled (`core/rounds/src/migration_plan.rs`). For the 12M edges above that gave 15.1 MB, where the cells then needed 12.6 MB and the old ones 21.4 MB.

It is an estimate, which assumes that a fresh hash spreads the graph as evenly as the old one did. Two giant hubs that the old hash kept apart may
meet in one row, and a graph that is mostly capacities shrinks less than is assumed. A node that was nearly full could then pass its cap.
Measuring during the import, and going back if it does not fit, would close that gap. It is not built.

## What fits afterwards

`crates/testing/bench/growth.sh room`, with the planted graph, on commit 5192985:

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
