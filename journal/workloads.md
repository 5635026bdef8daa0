# Workloads that do not flatter the engine

> Area: testing and measuring. Status: current. Summary: graphs and streams that do not flatter the engine, their references, and measuring pair wait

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

## Weights, and families that the matching was not written for

`dense` and `wide` have even traffic, and the matching had been tuned on them. The later families were written without reading the
matching's code, from what an exchange or an adversary would do. Three were held back until it was finished. Each figure is from
`describe FAMILY 2000000`, after the load and after as many updates again.

| family | loads | slots | greedy, heaviest first | exact solver, s |
|---|--:|--:|---|--:|
| sparse | 490,770 | 490,758 | 0.818, 0.825 | 18.9 |
| rush | 19,912 | 20,104 | 0.748, 0.751 | 2.6 |
| fleets | 98,936 | 103,970 | 0.734, 0.731 | 0.8 |
| weighted-dense | 19,912 | 20,156 | 0.926, 0.931 | 0.5 |
| weighted-giant | 19,912 | 24,139 | 0.942, 0.944 | 0.5 |
| weighted-wide | 882,968 | 727,658 | 0.956, 0.959 | 6.3 |
| weighted-sparse | 490,770 | 490,820 | 0.936, 0.951 | 6.9 |
| weighted-fleets | 98,936 | 103,970 | 0.915, 0.938 | 0.7 |
| no-geometry | 100,013 | 99,807 | 0.852, 0.917 | 1.1 |
| magnitudes | 19,912 | 20,104 | 0.968, 0.969 | 0.5 |
| greedy-trap | 333,334 | 333,334 | 0.516, 0.524 | 2.7 |

The times are of one core of a busy machine. Weights make greedy look good, as a few heavy loads hold much of the value: judge a method
by how much of greedy's shortfall it makes up. Where prices surge, greedy gains as the stream goes on.

- **Capacities must keep the market tight.** With room to spare, each load just takes its best carrier. So they average one slot for each load.
- **A capacity goes with the place, not the vertex.** At first each newcomer drew its own. But bookings take the carriers that have room, and
  leave those who are off duty: the slots of `fleets` fell from 106,035 to 81,813 in 2M updates. Now they go from 103,970 to 103,957.
- **The exact solver is an auction with ε-scaling**, and proves each answer by its dual. That proof earned its place at once: the first
  version was wrong by 0.02% to 0.5% with capacities, as a load that had bid more than its carrier's price could be lured to a worse one.
  It finds the known optima of two real graphs of 2.3M and 2.5M edges, in 0.4 s and 1.7 s, and agrees with OR-Tools in `peers/weighted.sh`.

## A graph of any size

2B edges do not fit beside a generator, let alone a reference. In `planted`, a load's edges are a formula of its place and generation, at 32 to
37 ns an edge, and the optimum is planted by its dual. Greedy gets 0.79 of it without weights and 0.91 with, at 5M edges.

- **A fixed planted partner would flatter**: the newcomer would simply take the carrier that the leaver had freed. So places form rings in
  which a newcomer can move up to seven pairs.
- **The digest is a sum**, so each request's share of it is known when it is generated, provided that requests which touch one load are applied
  in order. Each says which earlier ones it needs, and waits for those alone.
- **A later trial finds its place from the cluster's digest**, by running the stream forward. A file of state would have to be kept and copied, and
  would be just as wrong after an interrupted run.

Its carriers never leave and its hub stays, since the formula cannot list a carrier's loads. `wide` tests those.

## Pair wait without probes

A probe, such as a new load with a new carrier of its own, is the easiest case, and an engine could be tuned to it. So nothing is sent. The
record is replayed beside the published pairs, and every update that leaves an edge with two free ends starts a wait. On the engine of e75e891,
with 2M edges on 4 nodes at 20,000 updates a second, `dense` had a freshness p99 of 115 ms and a pair wait p99 of 739 ms, and `wide` 138 ms and 1,030 ms.

## Judging betweenness at 3M vertices

Exact scores would take months. The reference samples sources, and says how well the top 1,000 of its two halves agree. These are from
`cargo run --release -p roundhouse-workload --example halves -- FAMILY VERTICES 256`.

| a path counts for | tiered, 300,000 | small-world, 300,000 | roads, 300,000 | tiered, 3M |
|---|--:|--:|--:|--:|
| its far half by distance (`26af24e`) | 0.917 | 0.824 | 0.775 | 0.799 |
| what comes after its most important vertex | 0.957 | 0.926 | 0.718 | 0.928 |

We kept the second, since roads have a reference of their own. We think that the first loses on tiers because a source's own regional hub is often in
the far half of a short path, and so gets a spike. With 1,024 sources, which took 13 minutes on three busy cores, the halves agree to 0.967 at 3M.

The first `tiered` had hours for weights, so local routes were the short ones, and a customer with two depots was a cheaper link between them than any hub. It is
kept as `tiered-shortcuts`. In `tiered` the trunk routes are the cheap ones.
