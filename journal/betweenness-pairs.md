# Betweenness: cheaper samples, and where a job's time went

**Problem.** Three things were left open by [the disk as slow memory](betweenness-disk.md). A fault test on three bridged small worlds was not
healthy within 90 s, as one job took 117 s of CPU. The benchmark of a tiered network of 3M vertices had not ended after 260 s. And a small world without
hubs was ranked badly. Figures are single runs of `crates/betweenness/examples/accuracy.rs` on four busy cores, unless they say otherwise.

## The tiered benchmark was waiting, not computing

We had blamed the search of pairs, or the benchmark's reference. On 32 quiet cores the benchmark did end: its load took 205 s, and then a result came every
28 s, although a cell's job is about 7 s of CPU. A trace of every round on four nodes showed a job of 10 s, and then 10 s of nothing.

A long job waited for the last checkpoint, for as long as a job takes and up to 15 s, so that [a lost cell replays only one](betweenness-disk.md#nodes-that-fail-more-often-than-jobs-end).
With 150 ms on every message a checkpoint is copied at a few MB a second, so that wait always ran out.

| option | |
|---|---|
| Order the checkpoint of a running job once the last is stable | Not built. Only a checkpoint that is ordered at the close trims the views and seals the outbox, so those could grow for ever. |
| Copy with a wider window | Not built. It takes memory on every node, and helps only so far. |
| **Wait a third as long as a job takes** (2d7b70b) | Chosen. On a fast network the checkpoint is stable by then, and faults make jobs, and so the wait, longer. |

The load is still slow, at 238 s. Each of its eight jobs searches the whole graph so far, and four first try to contract it again, as it has grown by a quarter.

## Short jobs that replays held up

Three nodes ran jobs of 5 s, and a random one was killed every 8 s for 120 s. There was **no result for 85 s**. A checkpoint was due only after about 8 s of work, so every
second job had none. A cell that restarts needs the others' messages to replay that job, they lose those when they restart in their turn, and two jobs do not fit between two kills.

| tried | longest gap | |
|---|--:|---|
| A wait of at least 6 s for the last checkpoint | 85 s | We had suspected the shorter wait above. These jobs never counted as long. |
| A late checkpoint of the last result, once a job is overdue and a node silent | 85 s | The job that was held up had ordered its own, and only one can be pending. |
| **A checkpoint after less work where the cells are few**: a quarter as much on up to five, as before from twenty up | 9.6 s | Chosen. |

The first two were a few lines each, and were not kept. With a kill every 4 s, which is more often than jobs end, results were up to 46 s apart: a cell still has to live
through one whole search. On twenty cells and more, up to 10 s of jobs may still be unsaved. We left that, as a job that counts as long also waits for checkpoints, which would slow `roads`.

## One source, sixteen targets

The profile of a pair's search was flat: cache misses on the lists, the heap and a hash table. So we looked for fewer steps. Two searches in a small world meet
when the product of their sizes is large enough. If the source's search is kept for m targets and does as much as all of theirs, a pair costs 1 / √m (3a46ce3).

| targets for a source | `ring`, 300,000: steps a pair | recall for the same work | `tiered`, 440,000: steps a pair | recall from 100,000 pairs |
|--:|--:|--:|--:|--:|
| 1 | about 5,000 | 0.689 | 398 | 0.970 |
| 8 | 2,431 | 0.746 | | |
| **16** | 1,591 | 0.788 | 188 | 0.963 |
| 32 | 1,067 | 0.813 | 161 | 0.956 |
| 128 | 698 | 0.807 | | |

The references' halves agree on 0.901 and 0.986. We had hoped for four times the pairs on tiers. It is twice, as a search among hubs gains little distance by
growing, and each pair tells half as much. So there it is a draw, and the gain is on graphs without hubs. The limit on pairs was doubled to match.

The pairs of one source leave it by the same vertices, so a path counts more for the vertices near its target. What "near" means matters:

| 32 targets; a vertex's place on the path is by | `alliances` | `ring` | `tiered`, 100,000 pairs |
|---|--:|--:|--:|
| lone pairs, as before | 0.955 | 0.689 | 0.970 |
| hops | 0.951 | 0.803 | 0.954 |
| **branching**, the sum of the logarithms of the degrees | 0.971 | 0.810 | 0.957 |

By hops, the depot at the end of a long delivery round is far from a source on that round, yet all of its paths pass there. We also tried sharper curves than the
square (0.790 on `ring` for the tenth power, against 0.813), and an even count in the middle of long paths (0.796). These variants were constants of one trial
build, which was not kept. Targets are drawn at even steps, so that none is drawn twice before all have been: 0.987 against 0.982 on `tiered`.

## Sources

Pairs cannot serve small worlds that meet at a bridge. Forced on the new family `bridged`, they took 10,000 steps each, most were abandoned, and recall was 0.69.

| `bridged`, 267,000 vertices | |
|---|---|
| The way back reads a tape of parents, and not the graph again; distances lie apart from the rest of a label (3a46ce3) | Short of memory, 16 cells afford 528 sources in place of 368. With all in memory it gained nothing, against our guess. |
| The nearest quarter of the frontier is sorted, in place of one heap (8a754e4) | 44.5 CPU-s in place of 50.4 on 12 cells. The heap had been 40% of the dev profile's time. |
| No vertex of degree four in the fringe | A tenth more sources on a grid, and 8% more steps for a pair on tiers. Not kept. |

None of that would have passed the fault test with any slack. So a job's work now grows by one cell's share for 100,000 edges, and not for 50,000 (df25d32). That changes
nothing on three nodes, or at 3M vertices on twenty cells. **In between it costs recall:** `bridged` on 12 cells has 588 sources in place of 1,200, and 0.883 in place of 0.908,
for half of the time. The test's seeds 1643 and 9612 then passed on four cores, and healed within 41 s and 20 s.
With only two cores for the sixteen nodes, seed 17038 still missed the 90 s.

## What is still weak

Where recall is low, the scores near rank 1,000 nearly tie. So the study now also prints what share of the best possible total score the listed vertices have: 0.967 for
`ring`, and over 0.99 for all else in [the sweep](../BENCHMARKS.md#betweenness). For sources, the reference's way of counting a path only after its most important vertex is
less noisy on small worlds than our cubic. It needs one random path for each pair, which would spoil grids and exact scores, so it would be a fourth search. We did not build it.

A grid of 3M vertices still gets only 64 sources, for 344 CPU-s. Its list is a patch up to 97 steps from the centre, which has none of the true top 1,000, and the result says `rough`.
