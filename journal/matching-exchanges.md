# Five exchanges that all repair

> Area: the sampled matching of release 0.1.0, which 0db576ae removed. Status: gone. Summary: five exchanges that all repair, and what storms cost

*This is about the sampled method, which [the auction](auction.md) has replaced.*

**Problem.** At 150 ms a round, an update waits for the job before its own, for its batch to reach the cells, and for its own job. With
`E` exchanges a job that is `2E + 1` hops, if its own job repairs it. The first matching had four exchanges, but repaired a job or twelve
later, so a load waited 5.3 s. The dispatchers need 2. [matching-priced](matching-priced.md) says how these figures were taken.

## Why five

A sample reaches a solver in two hops, and its pairs get back in two. Before that, the row of a freed load must learn that it is free.

| option | hops until a freed load has a pair | |
|---|--:|---|
| Sample at once, before the news: four exchanges | 13, as the load waits a second job | The figure for rounds is better, and the wait is worse. |
| **News, then a pass: five** | **11**, or 1.65 s | Chosen. A result's `rounds` is 6, which misses the aim of 5. |
| Also wait for the totals and for homes' answers: six | 13 | Simpler, as nothing would be guessed. But it leaves no time to compute. |
| Overlap jobs | 7 or so | Checkpoints and replay would have to span jobs. Untried. |

A cell with a new copy of a vertex does not know yet whether it is free. It samples the edge anyway, and the home *vouches* for a free
vertex down the same path. The first matching sent vetoes instead, which must never be lost. A voucher can be dropped safely.

## One column of solvers

A load can choose its solver only where all its edges meet, which is one cell of its row. That cell can reach only its own column. So
one column solves, and a pass can match about 35,000 loads for each row at 64 MiB. A row could not hear of many more new pairs anyway.

This is where the new method is **worse than the first**, which solved storms in place with no ids on the wire.

| all 50,000 pairs of `dense` deleted | exchanges | worst quality |
|---|--:|--:|
| the first matching | 6 | 0.954 |
| one column, and passes for as long as they gain a quarter (fcf56b1) | 13 | 0.933 |
| one column, two passes | 9 | 0.894 |
| **free vertices split over two columns in the first pass** (4d848c5) | **9** | **0.92** |

Thirteen exchanges are 1.95 s before any computing, so we took nine. Splitting is the papers' random partition, and each load sees half of
its edges. At first we also split whenever the search was large, which took a sparse graph from 0.991 to 0.959 after 30 jobs. Working memory
that grows into a cell's free room would help more, but would make every large graph look three quarters full, so we left it.

When most pairs of a sparse random graph go, the result has 0.80 to 0.83 in 9 to 12 exchanges, and 0.95 four jobs later. The first matching
had 0.81 to 0.85 in 6 or 7. Eight times the solver's work changed nothing: each load has one or two edges left, and they lead to different solvers.

## Small grids

Passes go on while the solvers are full, so that a batch of 200,000 separate edges is matched in its own job. With few rows that takes many.
These are the most exchanges when 10,000 pairs are deleted at a fiftieth of the room, as half a million would be. The first matching never
took over 9, as its cells took turns at matching their own edges.

| grid | 1×3 | 2×2 | 3×3 | 4×6 | 9×9 |
|---|--:|--:|--:|--:|--:|
| exchanges | 58 | 33 | 23 | 19 | 14 |

We accepted that to have one shape of job. A small cluster is usually on one fast network, where an exchange takes a millisecond.
