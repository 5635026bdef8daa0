# Sizing a cluster before it exists

**The problem.** The only guide to a cluster for 2 billion edges was one benchmark, and a user's own figure of 33 bytes an edge.

| option | |
|---|---|
| So many bytes an edge | The runs below took from 24 to 128, replicas included. A vertex has a record in every cell where it has an edge, so the cost depends on the grid |
| Fill one real cell with made-up edges | Millions of inserts for each size of cluster that is tried |
| **Give the forecast of a move the counts that Poisson's law expects, and found a ledger with that need** | No figure about memory is written twice |

Only the last was built. Each row is one run on random edges, with the graph's `memory_bytes` read from the status 6 s after the load. In the skewed runs a right vertex's id was the cube of a uniform draw.

| nodes | edges | left, right vertices | | planned, MiB | measured, MiB |
|---|--:|--:|---|--:|--:|
| 3 × 64 MiB | 1.5M | 15k, 15k | | 34 | 34 |
| 3 × 64 MiB | 0.6M | 100k, 30k | weighted | 41 | 41 |
| 9 × 64 MiB | 1.2M | 295k, 199k | | 146 | 147 |
| 1 × 256 MiB | 2.0M | 491k, 440k | skewed | 68 | 68 |
| 16 × 128 MiB | 2.9M | 100k, 20k | weighted, skewed | 362 | 294 |

The last is 23% too high, which misses the target of a fifth. That graph grew from one cell, and the gap is about the working memory that the wider grid allows and a lone cell does not. That cause was not confirmed.

Eight later runs were all within a fifth, and seven of them had the auction. The last row did not come back: the same graph took 366 MiB, and with the auction 365 and 373.
The furthest off was the second row's, at 36 MiB. A graph that spreads while its load has much room reserved may keep a lone cell's working memory. That would make 5 to 6 MiB for each
of the twelve cells above, which fits. It depends on timing, so the plan counts the larger amount, and errs on the safe side.

For the [run at 2 billion edges](earlier-figures.md#at-2-billion-edges) it gives 169 MiB a cell, if the graph has 40M vertices. The workers' resident memory peaked at 161 MiB at the median, and 170 at most.

CPU is left out. Batches grow with the load, so [a million updates](earlier-figures.md#the-matching-at-full-size) cost far less at a high rate, and no constant would hold.
