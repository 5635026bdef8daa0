# Billions of edges on small disks

> Area: faults of workers. Status: current. Summary: an edge saved at one end, steady periods, and checkpoints that go where there is space

**A whole cell fell from 17 bytes an edge to about 8, and its three chains from about 80 at their peak to 37. After a load all files together take 36 to 44, so the target of 30 is still missed.**

## The problem

Twelve machines with 20 GB free each were to hold 2 billion priced edges, which allows about 90 bytes an edge. A first run on them peaked at 133. A cell's chain was 38 bytes an edge after the load, and three nodes have one.
That run also [filled two disks with a slow node's chains](bugs/chains-given-to-full-disks.md), and [began fetches again and again](bugs/overtaken-fetch-starts-again.md).

## Where the bytes went

    roundhouse bench planted --weighted --uneven --edges 40M --nodes 6 --memory 4GiB --up-arg=--cores=2 --up-arg=--replicas=2 \
        --rate 20k --duration 30s --settle 10s --quality-samples 0

That gives 2×3 cells of 6.5M edges. A script added up the nodes' files twice a second, with those that have no name. A file that is replaced during a look can be counted twice, so the peaks are upper bounds.
These are single runs on five cores of a machine at a load average of 40 to 90. The last three had a wipe and a kill in their stream. All results were correct.

| bytes an edge, all copies, each at its own peak | all | checkpoints | unfinished ones | log | outboxes, undo logs and views | CPU of the load, s |
|---|--:|--:|--:|--:|--:|--:|
| before, release build | 183 | 77 | 26 | 63 | 113 | 210 |
| before, test profile like the rest | 135 | 84 | 20 | 41 | 77 | 274 |
| smaller lists, a first rule for periods, and increments that follow the log | 74 | 51 | 3 | 27 | 37 | 291 |
| the same again, with its move late in the load | 133 | 38 | 8 | 52 | 94 | 241 |
| and whole checkpoints that follow the log | 72 | 49 | 5 | 23 | 38 | 269 |
| **and steady periods** | 81 | **37** | 4 | 21 | 35 | 276 |

So small a graph is loaded within a few checkpoints, and its peak is mostly the log and temporary files. Those follow the rate and not the size, so at 2 billion edges the chains are what counts.

## An edge at one end

An edge was saved in its load's list and in its carrier's, in seven bytes each time. The loads' lists say which links the carriers have. But results depend on the order of a list, which follows from its history.

| option | outcome |
|---|---|
| Compress the files with a library | Not tried. It would not see that two lists far apart have the same edge. |
| Sort the lists in memory | On paper. Every update would pay for it, and every result would change. |
| Save with each load's link its place in the carrier's list | On paper. Saving would miss the cache for every link, and a delete would change another load's list. |
| **Save only the order of a carrier's list** | Chosen. It is five bits a link at the usual length, and nothing for a sorted list or a hub. Patches stay as they were. |
| **Pack a list in the bits that its slots and weights differ in** | Chosen too. A short list stays in bytes. |

Both are further shapes of a list, so old files load as before. We timed them on 27M edges, with 17 to a vertex and neighbours within 50,000 slots, twice each.

| | loads' lists, bytes an edge | carriers' | to save, ns an edge | to load |
|---|--:|--:|--:|--:|
| before | 7.1 | 7.1 | 23 to 25 | 20 to 26 |
| with each blank found by a search of its list | 3.8 | 0.7 | 30 to 32 | 130 to 134 |
| **with a cursor for each list** | 3.8 | 0.7 | 29 to 31 | 52 to 56 |

So links take twice as long to load, which is 1.6 s more for a cell of 55M edges. Those figures leave out reading and checking the file, which is under half as large.
Weights that need all 32 bits would gain only by the carriers' side. The exact method and blocks have the packed lists, and still save both ends.

## Steady periods

We had taken a chain for about twice its cell. But a segment stays until the last of its stripes has been saved again. If the period leaps from 8 to 64, the old chain stays for nearly all of the new lap.
If it wavers between two values, a lap is as long as the longer one, and half of its segments have twice the stripes.

A model follows a cell through a load and a stream. Between two checkpoints 10 to 30% of it change in the load and 0.5 to 4% in the stream, give or take a quarter. It is the test in `chain.rs`.

| rule | most that a chain and the next segment take, in whole cells |
|---|--:|
| before | 3.9 to 4.4 |
| a shorter period once the chain is 1.75 times the cell | 3.0 to 3.8 |
| a period that only doubles after a lap, and falls below 8 once the chain is twice the cell | 2.4 to 3.0 |
| the same, falling below 8 whenever an eighth has changed | 2.4 to 3.1 |
| **a period that only doubles after a lap, and is 4 while the cell grows** | 1.9 to 2.5 |

Our wrong guess was that a long chain calls for a shorter period. That is one more leap, and each leap costs up to a whole cell.
A cursor that moves through the stripes would make a chain one lap at all times. But replicas can differ in their periods, and a node that fetches from both might then never cover all stripes.

The price is that a stream after a load begins with a period of 8, and its first checkpoints stop the jobs for longer. The first lap after a whole checkpoint, or after a fetch, also lies beside all of that file.

## The log of a load

A checkpoint was due once the log had grown by half of the cells' memory. But a load adds 15 bytes an edge to the log and about 24 to the cells, so that point kept receding: one came after 30M of the 40M edges.
Large cells now make one at a sixteenth, or at a quarter if it would be whole. The first alone left the fourth row above, as the checkpoint after a move is whole.

## Cells on nodes

- **Rows and columns.** Nodes took cells in turn, so on twelve nodes a column of a 6×6 grid had the same two. Preferring a node with no cell in that line did not help, as the last cell of each turn has no choice.
  The leader now swaps cells of a new layout while that lowers the clashes. In the simulation no node then has more than two cells of a line. A grid that is set in the configuration is placed as before.
- **Added nodes** took one cell at a time each. One that is below the average now takes several. With three nodes added to twelve, six cells move at once and not three, and none moves twice.
  A node that gives a cell still waits for that move, and so does the cell's other node.

## What is left

- Vertices are now a third of a cell, and are not packed.
- Nothing holds a load back while a checkpoint is held up, until the disks are low.
- Cells that move for balance take no account of rows and columns.
