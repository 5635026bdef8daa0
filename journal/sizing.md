# Sizing a cluster before it exists

> Area: memory and growth. Status: current. Summary: what `roundhouse plan` counts, and how near it comes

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

## With text ids, cores and spare room

The plan knew only the widest grid and numbers. So it could not size a graph of UUIDs, and turned down three nodes that would have served by moving to two cells.
It now takes the layout that the graph would move to: split among `--cores`, smaller for the sake of spare room, or lean. One run each, on random edges, 8 s after the load.

| nodes | edges | left, right vertices | | grid | planned, MiB | measured, MiB |
|---|--:|--:|---|--:|--:|--:|
| 3 × 64 MiB | 1.5M | 15k, 15k | | 1×3 | 34 | 34 |
| 3 × 64 MiB | 0.6M | 100k, 30k | weighted | 1×3 | 41.5 | 36 |
| 3 × 64 MiB | 2M | 150k, 150k | | 1×2 | 46 | 46 |
| 9 × 64 MiB | 1.2M | 295k, 200k | | 2×2 | 147 | 147 |
| 1 × 256 MiB | 2M | 491k, 445k | | 1×1 | 69 | 69 |
| 16 × 128 MiB | 2.9M | 100k, 20k | weighted | 2×3 | 361 | 363 |
| 3 × 1 GiB, 4 cores | 5M | 500k, 500k | | 3×3 | 322 | 322 |
| 3 × 4 GiB, 8 cores | 5M | 500k, 500k | weighted | 4×4 | 598 | 600 |
| 3 × 256 MiB | 1M | 199k, 100k | weighted, UUIDs | 1×3 | 152 | 152 |
| 9 × 64 MiB | 0.5M | 99k, 50k | UUIDs | 2×2 planned, 1×3 real | 135 | 113 |

The last is only just within a fifth. That graph had no need of a fourth cell yet. For the [run at 2 billion edges](real-size.md) with the auction, the plan gives 175 MiB a cell.
The median worker held 161 MiB, and 176 at its peak.

The sixth row first had 293 MiB again, and this time we looked for the cause. A graph may move with its old, smaller working memory if the usual one does not fit. When a count came too early,
the better layout had to rest and the lesser one did not, so that was taken. Both now rest equally long. No test pins that, as it needs a count that takes time.
