# Betweenness: large grids, in bands

> Area: searching for betweenness across cells, which the disk replaced. Status: gone. Summary: large grids, many hops a round, and how long a job may hold the log

*Bands have since been removed: see [the disk as slow memory](betweenness-disk.md).*

A grid of equal weights does not contract, its pairs do not meet early, and at 3M vertices no cell can gather it. It was left to
[waves](betweenness-plain.md): a round for each hop, and 34 bytes a vertex for each source. That was 6,548 rounds for three
sources and a bound of 1. Such a job also pins the log, which cannot be cut until the next one has ended.

All figures are from `crates/measures/betweenness/examples/accuracy.rs`, single runs on a busy machine (load average 50 to 160): trust the
counts, and not the seconds.

## The options

| option | why not |
|---|---|
| Give each cell a region, and repeat local searches until nothing changes | Distances settle soon, but a tied path may cross a border hundreds of times, and the counts must follow each crossing. On paper. |
| Find the distances first, and deal each source's paths out by distance | Each slice is crossed once. But all edges move for each source: 48 MB. On paper. |
| Let one cell fetch the graph in tiles, as its search moves on | The same bytes twice, and one source a cell. On paper. |
| **A rim around each region, and bands of distances as wide as the rim** | Chosen (709354d). |

A shortest path to a district enters a band no further away than the band is wide, so it is inside the rim from then on. A cell
therefore gets its district's counts exactly, with no word from the others. The way back is the same computation in reverse: each
cell follows the flow of its own targets, also through its rim, so the rim need not be twice as wide.

The second gain is memory. Only the last two layers of each band are kept, and the band is searched again on the way back. At 3M
vertices on twenty cells the rim is 30 hops deep and adds 23% to 68% to a district. A source then takes 0.4 MB on a cell where
waves took 5.1, and fourteen go at once through about 110 bands.

The order that roads use would have given the districts. But its first level takes about 30 MB for this grid, which a full node
does not have. Clusters that grow from one seed in 256 vertices take 45 bytes a vertex, and also show within four hops whether the
graph is a small world, which is then left to pairs.

| grid of equal weights | cells, and their room | waves | bands |
|---|---|---|---|
| 3M | 20, 43 MB | 3 sources, 6,548 rounds, 3.7 GB, bound 1 | 70 sources, 1,236 rounds, 2.1 GB, bound 0.019 |
| the same under `--round-delay 150ms` | | not run; it had 1,200 rounds, and needed 6,500 | 28 sources, 598 rounds, bound 0.046 |
| 400k | 8, 21 MB | 2,400 rounds, bound 0.5 (on a cluster) | 150 sources, 576 rounds, bound 0.017 |
| the same in the least room | 8, 13 MB | | 36 sources, 1,214 rounds, bound 0.076 |

The 3M grid takes about 155 CPU-s, where waves took 125. A pass is 220 rounds and making the patches 139, so a first answer would
take 370. We spend the rest on sources.

## The answer is much better than its bound

A grid's path counts have a closed form, so `peers/grid_scores.py` can judge it with none of our code. Over fifty of the listed
vertices the largest error was **0.00003** with 70 sources and 0.00004 with 28, where the best true score is 0.00087. Five of the
first thousand had 0.99 of that on average. Recall means little here: the true best thousand differ by less than a thousandth.

The bound is twenty times the best score all the same, as it must hold for any graph. Seventy sources may miss a twenty-fifth of
the vertices, and what lies only between those cannot be seen at all. At first the bound added that whole share, 3 / sources. But
those vertices are still seen as targets, so it now adds the share's square, and what the other sources saw of them. That took it
from over 0.043 to 0.019. The square alone is 0.0018, so no bound of this kind gets under the scores with fewer than a hundred
sources.

## Fewer passes, and knowing when to give up

On a cluster the 3M grid gave a result every 31 s. We timed every step of every cell in one process: the mean cell works 6.5 s,
and the slowest of each round add up to 10.5 s. So we take two thirds of the time to have gone to its 1,258 rounds on a busy
machine, where twenty cells of low priority must all get a core before any goes on. A faster search would gain little, and the
later passes buy little:

| 3M grid, twenty cells | sources | rounds | CPU-s | bound | largest error |
|---|--:|--:|--:|--:|--:|
| as many passes as the rounds allow (3897c34) | 70 | 1,236 | 141 | 0.019 | 0.00003 |
| **no new pass after 640 exchanges, given 32 sources** (d9f4345) | 42 | 825 | 114 | 0.030 | 0.00003 |

We have not timed the second on a cluster.

The outside checker once saw small worlds beside 200,000 lone edges published from one source, with a bound of 1 and an empty
list. We could not repeat that very run, but found a way to it. The lone edges hide the small world from the test of four hops.
Passes then overflow until they are down to a few sources that all lie on lone edges, and those were kept. Such bands now give way
to pairs: in the test that keeps this, 7 sources and a bound of 0.18 became over 1,000 pairs and a bound under 0.01.

## A long job and the log

Writes get 429 when the log reaches four times the cells' state, and at least 1 GiB. An update of `routes` holds the log until the
job after the running one has been saved, so the log must last for two jobs.

| option | why not |
|---|---|
| Let the leader hurry a job when the log grows | The result would depend on timing, against P6. |
| Keep each measure's updates in a log of its own | One order over both graphs is what a batch number and a producer's `seq` mean. |
| **Few rounds, whatever the network, and a longer log for long jobs** | Chosen. |

Bands and waves now get 1,280 rounds and not 10,000, so a slow network that nobody declared makes a job of about four minutes and
not twenty-five. Under `--round-delay` they get a minute and a half. A small cluster's 1 GiB would still have lasted only three
minutes at 500,000 updates a second, so the least limit is 4 GiB while a job has taken over 30 s: twelve minutes, for two jobs.
**This is a margin and not a proof.** Betweenness that cannot run at all, or runs on starved cores, stops all writes in the end,
as the log has to be bounded.

The lower limit found a fault in waves. With room for many sources at once, their narrow window took so many rounds that all
turned back, for a bound of 1. They now take no more sources than the rounds allow.

## Checks

The waves' test had come to ask only for a bound under 1. It now runs 24 seeds against exact Brandes, with a bound under 0.25
where the best score is 0.73, and a long run of waves must find the best hundred. Bands have the same test on a grid with a wall,
long edges and a separate part. Their scores must also not change with the rim's width, beyond 1e-7. A throwaway driver ran 171
random mixtures of grids, strips, lattices, tails and lone edges, on 1 to 42 cells with every allocation counted, and some of them
in bands. None passed its room, and none of the small ones its bound.

On a cluster the load is the slow part, as each job on the way searches a partial grid in full: over four minutes on a busy machine.
