# Workloads that do not flatter the engine

## The problem

The first study's regional graph had carriers to spare, and on it every method reached the maximum. A benchmark like
that cannot tell a good matcher from a careless one. The stream has its own traps: it must delete the pairs that were
published, keep the graph's size and shape steady for half an hour, never reuse an id, and be cheap enough to generate
at 3M updates a second beside the cluster.

## The graphs

`dense` is tight in three ways: eight nested classes of equipment, regions of Zipf sizes that by turns lack loads and
lack carriers, and popularity with a heavy tail. All figures are from
`cargo run --release -p roundhouse-workload --example describe -- SHAPE EDGES`.

| graph | edges | vertices | degree p1 / p50 / p99 / max | maximum | greedy: as it arrives | in random order | lowest degree first |
|---|--:|--:|---|--:|--:|--:|--:|
| dense | 50M | 1.00M | 5 / 50 / 825 / 12,607 | 493,488 | 0.886 | 0.756 | 0.971 |
| wide | 50M | 40.3M | 1 / 2 / 8 / 5M | 16,522,233 | 0.918 | 0.875 | 0.983 |
| nested | 5M | 0.63M | 1 / 16 / 61 / 174 | 312,500 | 0.633 | 0.753 | 0.924 |
| half | 5M | 1.18M | 2 / 7 / 7 / 294,119 | 588,242 | 0.500 | 0.743 | 0.552 |
| paths | 5M | 5.28M | 1 / 2 / 2 / 2 | 2,638,791 | 0.895 | 0.851 | 0.882 |
| layers | 5M | 1.30M | 1 / 9 / 15 / 26 | 652,176 | 0.799 | 0.813 | 0.854 |

After 50M more updates, `dense` still had exactly 50M edges, degrees of 5 / 51 / 817 / 11,945, and greedy at 0.758.

Two things that they do not test:
- **`wide` is easy to match well.** At a mean degree of 2.5, pairing off leaves solves nearly all of it. We expected
  classes to make it harder, and they did not: greedy reached 0.887 with two classes and 0.888 with one. It tests
  memory. `half`, `paths` and `layers` test quality on sparse graphs.
- **`dense` says nothing about `upper_bound`.** Its maximum matches the whole of the smaller side, which has 1.4% fewer
  vertices, so counting vertices is already a perfect bound. Judge the bound on `wide` and on real data.

## What counts as an update

A booking could be two lines, `delete_left` and `delete_right`, that remove 200 edges, or it could be those 200 lines.
The first doubles the engine's work for a given rate; the second never tests the deletion of a vertex. So half of the
departures are sent each way, a fifth of the stream is lone edges coming and going, and one line is one update. On
`dense` that gives 63% inserts and 37% deletes of edges, and so 1.26 changed edges an update.

## Keeping the size steady, fast

A leaver's place goes to a newcomer with as many edges, drawn afresh. That needs the leaver's true degree, and so a
list of neighbours for every vertex. Two cheaper ideas were dropped on paper. A fixed template over the places would let
the newcomers pair up exactly as the leavers did. Drawing a newcomer's degree at random would shrink `wide`, because
bookings take vertices that have edges.

| `dense`, 50M edges, one thread, quiet machine | updates a second, three runs of 30M |
|---|---|
| a lone deletion searches both ends' lists (`ad43460`) | 2.31M, 2.43M, 2.35M |
| it adds a cancelling entry to the carrier's list, and lists are fetched ahead (`dd78ecb`) | 3.73M, 3.55M, 3.51M |
| the same with `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` | 5.39M, 5.14M, 5.30M |

We had guessed 10M a second. What is left is misses of the cache and the TLB. On a busy machine one thread fell to 2.8M,
so higher rates use `--markets`, which splits the graph into unconnected parts with a thread each.

An id is a bijective scramble of (place, generation). So ids never repeat, and a published pair leads back to its places
without a table of 40M ids.
