# Many bounded cells on each large node

> Area: memory and growth. Status: current. Summary: real charges, bounded cells, and the pure function that chooses their grid

**Problem.** The grids and the charges were made for nodes of 64 MiB. Three nodes of 16 GiB were full with 5.7% of their memory in use, `plan` refused 2B priced edges on twelve
machines of 32 GiB, and `add` stopped the results of 150M edges for 30 s.

## What a vertex is charged

A cell numbers its vertices in 24 bits, and an acknowledged insert that finds no number is a crash loop. So every vertex was charged a 16-millionth of its cell's room: 1,920 bytes on a node of 32 GiB, where it takes 35.

| option | |
|---|---|
| Slots of 32 bits | A link has a slot and a flag in 25 bits, and a head tells a link from a list by the other seven. The index and the mates have three bytes each. Small nodes would pay for that, and every stored cell would change |
| Cells of at most 464 MiB, where the old charge is the real one | 2B priced edges would need about 150 cells where the cores call for 36, and have twice the copies of vertices |
| A second limit in the log, for slots | Exact. But every method would have to carry one more maximum in its messages, and requests one more figure |
| **Real bytes up to two thirds of the slots, and a surcharge beyond** | Chosen. It is all in `budget.rs`, and the log still knows one figure |

A request knows nothing of the graph, so it reserves the surcharge for all its vertices: 680 bytes each in a cell of 4 GiB, until its job ends. That is why cells are bounded.
It is less than before on nodes of over 12 GiB with one cell, and up to 2.7 times as much on smaller ones and on split grids. Only a small quota should notice, as it takes smaller requests.
Cells of up to 464 MiB are charged exactly as before. Results and replicas depend on the charges, so a layout says which it has, and those of 0.3.0 and `compat`'s first keep the old ones.

The exact method's vertices take 300 bytes, so it was enough to bound its cell at 4.5 GiB.

## Which grid

`plan/src/target.rs` is one pure function from a graph's demand and the workers' room to its grids, the best first. The leader and `roundhouse plan` both call it.
On large nodes it chooses the grid of a matching that is full and stores 8 MiB a cell, that no longer suits its nodes, or that lacks replicas.

Nobody counts a graph's vertices. But the measure can estimate a cell from edges and vertices, and the leader knows the edges and the cell, so it solves for the vertices.
That only ranks the grids. The cells still count before a move.

We first wanted the grid that would fill the cluster, at the first split, so that no graph moves twice. But every graph looks sparse early in its load, and 2B dense edges would have got 256 cells.

| `plan`, at 500k updates a second | before | after |
|---|---|---|
| 2B priced edges and 40M vertices, on 12 × 32 GiB with 8 cores | 2×3, 121% full | 6×6 with two replicas, 26% |
| 2B edges and 40M vertices, on nodes of 16 GiB with one core | 33 nodes | 3 with one replica |
| the same on nodes of 4 GiB; of 1 GiB; of 256 MiB | 55; 126; 574 | 19; 92; 574 |
| 5B edges and 100M vertices, with 8 cores | 159 nodes of 256 GiB | 4 of 32 GiB, with one replica |

One node of 1 GiB with two cores was filled with lone edges. It got 507 at 12.7M, with 81% of its memory resident. The old charges allow about 8M.
One of 2 GiB passed the first surcharged slots and went from two cells to three, and was stopped for want of disk before it was full.
For larger nodes there is only the arithmetic, by which a sparse graph really takes over 60% of their memory when it is full and no room is kept spare.

## Nodes that come and go

Whole cells could always move without a pause. What stopped results was that added nodes were a reason for a larger grid. A graph of over 250,000 edges a cell now keeps its grid.

These are single runs of `planted` at 20,000 updates a second, with a debug build. All nodes and the benchmark shared four cores of a machine at a load average of 40 to 90. All results were correct.

| longest gap, s | at rest | `add` | `drain` | a pause | a kill |
|---|--:|--:|--:|--:|--:|
| before: 20M edges on 3×3 cells; three nodes of 4 GiB become six, and the grid 4×4 | 0.25 | **4.52** | | | |
| after: the same, and the grid stays | 0.24 | 0.12 | 0.13 | 0.14 | 0.12 |
| after: 10M edges on 6×6 cells; twelve nodes of 32 GiB in three zones gain one | 0.23 | 0.14 | 0.19 | 0.15 | 0.19 |

No victim held the log. In the last run the killed node's six cells went to six others. [priced-target.md](priced-target.md) has cells of a gigabyte.

## What is not built

**A new grid that follows the log beside the old one.** A full graph still pauses: 16M lone edges went from two cells to three in 40 s, by way of the disk, on those busy cores.
Four things stand in the way, and each is about as large as this whole change.

- A gateway reserves for one layout. The follower would be charged every update at its worst in every cell, which at 500,000 a second is gigabytes. So requests must carry two reservations.
- The follower's pairs are not the published ones. At the switch it must take over the views' past and publish the difference, or take the old pairs, which is a pause in proportion to the vertices.
- The old cells must export while they go on. One of two replicas could do that, but a full cluster has given its second up, and has no room for two grids either. So the move that a dense graph still needs is the one that this cannot serve.
- Forced recovery, salvage, backups and the archive all take the old layout's last job to be the new one's first.

**One planner for small nodes too.** Their rules for neighbours are untouched, and so are the known early 507s. The function above rests on an estimate that is within a fifth,
and only the matching has one. Small nodes are judged to 3%, mostly with betweenness beside the matching. So a joint plan needs a count of every graph on every grid, and each count holds up results.
