# Betweenness: a hierarchy on the core, and for demand

> Area: betweenness. Status: current. Summary: a contraction hierarchy for the core and for demand, and each score's margin

**The problem.** After 100 changes, searching the core was three quarters of a job on Moscow. The searches cannot be kept, as so few changes already touch every source.
A graph with demand made a whole search from each origin, which took minutes for 5,000 of them.

**The design.** A customizable contraction hierarchy is built anew in every job, by one cell. The same samples and the same noise go over it as went through the searches, so the ranking, its recall and its bound are as they were.
Since then [more cells share it, and many do without](bugs/large-roads-are-ranked-half-as-often.md). Nothing new is kept between jobs, and a job of a format before 17 searches as its release did.

All times are CPU-seconds of `accuracy`, from single runs on a machine with two or three times as many busy threads as cores. Trust only large ratios.

## How pairs are joined

Moscow's core has 15,327 vertices, 42,243 edges and 4,097 × 4,096 pairs. Its hierarchy has 136,652 arcs, of which 89,643 are shortest paths. A destination has 125 peaks, and shares 72 with an origin.

| option | a job after 100 changes |
|---|--:|
| A search from each source, by [sweeps](betweenness-sweeps.md), in the development build | 4.6 |
| Each pair looks through the destination's peaks, with the last origin's peak as a first guess, in the same build | 4.9 |
| Sixteen origins at once. A peak is dropped if the best peak of one origin beats it for all, which leaves 6.7. Those are tried in all lanes, without branches | 2.9 |
| **The same, but the list ends at the first peak that is not shared, and only the lanes that win at a peak add flows** | 2.3 |
| Sweeps over the whole hierarchy for sixteen sources, in `f32` with AVX2 | not built. A trial program took 0.42 for the search alone. But it has 30-bit distances, its noise differs from the bound's, and AVX2 needs `unsafe` or a second build. With SSE2 it took twice as long |

We had guessed 100 cycles a pair and 60 peaks, and so a fifth of a second. Both were off by two, and there were four times as many pairs as we thought.
The join is still two fifths of the job. Dropping peaks for sixteen destinations at once too has not been tried.

## The order

| key, on Moscow's core | arcs | mean depth of a sample |
|---|--:|--:|
| degree | 130,613 | 209 |
| **degree, and a quarter for each level below** | 137,307 | 208 |
| the fill that the largest clique leaves, and a quarter for each level | 122,646 | 184 |
| the true fill, and a quarter for each level | 119,510 | 158 |

The last two would gain a tenth or two, and were tried only outside the engine. Nested dissection needs a partitioner, which the engine does not have for a graph in one cell.

## Memory

Every stage knows its size before it allocates, and gives up if that is too much. The cells then search as before, which is why that code stays: it is also what runs from the disk, and what older formats replay.
Destinations are taken in groups of as many as fit. Seattle needs seven groups in cells of 24 MB.

The core of `roads` with three million vertices did not fit in the 16 MB that a cell of 47 MiB has free. So the cell that builds the hierarchy now puts its copy of the regions on the disk meanwhile.

A job after 100 changes on twenty cells then took 5.1 and 5.9, where it had taken 16 to 20, and sent 48 MB for 216.

## Demand

One cell is sent the whole graph and all demand, and builds the hierarchy of that. A million pairs among 5,000 depots on Moscow take 2.9, with 123 MB in that cell. The pairs themselves are a sixth of it.
The rest goes to numbering and sending 1.4 million records, ordering 404,060 vertices, and writing the scores, all anew in each job.

On three real nodes of 1 GiB, in the development build, a result after 100 changes took 2.6 to 3.4 in all.
AequilibraE 1.7.2 took 155 for an all-or-nothing assignment of the same demand on one core, and 4.4 to prepare its graph. Both came to a cost of 1,680,442,544,295.

A what-if takes the same way on its gateway, if that has the memory. A gateway of 1 GiB has not: it gives a what-if 17 MB, and we gave one on Moscow up after about a minute.

**What is left.** A cell without the room for a whole graph still searches from every origin. Keeping the depots in the core of the regions would mend that, and save the ordering too.
It needs regions that ignore the demand's records, and shares on their tapes that are finer than `f32`. That has not been tried. `the_demand_of_a_map_goes_over_a_hierarchy_in_the_least_room` is expected to fail.

## What a result writes

A table that each job writes anew now joins the views' history as one run of its differences. That gained less than we had hoped.
For three results of Moscow on three nodes of 256 MiB, the nodes wrote 758, 434 and 233 MB, where they had written 819, 459 and 238. The last two took 3.1 and 3.4 CPU-seconds, for 3.1 and 3.8.
Those figures are all that the processes wrote, with checkpoints and messages, and the first may include work left from the load. We have not divided them up.

## Margins

A score's margin is 1.94 times the root mean square of its six lanes of noise, for both ends, and one stratum's share besides. For pairs and sources it is 1.96 standard errors, and the bound's term for what was not drawn.
It lies in the ten bits of a ranked score that rounding leaves empty, so no message, view or checkpoint has grown.

| of the top 1,000, with one seed | within their margins | mean margin, over the bound |
|---|--:|--:|
| Bremen | 974 | 0.27 |
| Seattle | 999 | 0.26 |
| Moscow | 994 | 0.30 |

With sources, the term for what was not drawn is most of the margin, which stays at half of the bound.
