# Making the peers as strong as they can be

> Area: testing and measuring. Status: current. Summary: making the peers as strong as they can be

## The problem

A comparison with a badly written peer proves nothing. The figures themselves are in `BENCHMARKS.md`.

## Two forms for differential-dataflow

Both are in `b0af9e5`. These are three runs each at 2M edges and 50k updates a second, on four threads of a busy machine.

| in each round of the fixed point | freshness p99, s | memory, MiB | quality |
|---|---|--:|--:|
| edges that come first at both ends, in one random order (the textbook's greedy) | 3.7, 2.8, 9.3 | 1,068–1,122 | 0.75 |
| **each free load proposes, and each carrier accepts one** (kept) | 1.2, 0.86, 0.85 | 691–704 | 0.79 |

We expected the first to win, because one random order changes few pairs for each update. But it must keep every edge
sorted at both of its ends in every round, and the second only at one.

Either way the matching is a function of the graph alone, so it cannot keep a pair just because it was there before. One booking changes
who proposes to whom in every later round.

## A third form, which beats us

We had left out feeding the last matching back in, as that is our own design of repairing residual edges, written in another
system. But it is a dozen lines of ordinary differential, anyone who needed the speed would write it, and a ratio that held only
until they did would mislead. So `feedback` is a peer too.

A trial at 50M edges on a quiet 32-core machine (2ab265c), with one run of 2 to 3 s at each rate:

| freshness p99, s | 5k/s | 20k/s | 50k/s | 500k/s | 2M/s | 4M/s | 8M/s | quality |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| the fixed point, 16 threads | 0.15 | 1.5 | 3.4 | | | | | 0.815 |
| 32 threads | 0.13 | 0.55 | 2.1 | | | | | 0.815 |
| fed back, 16 threads | | | | 0.05 | 0.20 | 0.37 | 1.4 | 0.836 |
| 32 threads | | | | 0.06 | 0.16 | 0.28 | 0.71 | 0.838 |

That is two hundred times the rate, so our lead over the fixed point comes from keeping pairs, and not from our runtime. What
Roundhouse spends beyond `feedback` buys the step from 0.84 to 0.985 of the maximum, a replicated log, twins, and nodes of 64 MiB.

Both forms get every core, vertices as 32-bit numbers that cost them nothing to assign, and an allocator that never returns a
page. We did not measure those last two alone.

What failed: loading `feedback` in one batch. The next batch must take all 50M edges out of the fixed point again, which had not
ended after a minute on a busy machine. It is now loaded 500,000 edges at a time.

## From scratch is not a straw man

The plain way to write `greedy` rebuilds its arrays from a set of edges for every batch, which takes seconds. The peer
keeps numbered lists of neighbours current instead, and stops at a load's first free carrier. So a pass over 50M edges
takes under 0.1 s, and at 500k updates a second one core stays about as fresh as the cluster. What it lacks is quality
(0.87), durability, and any way to outgrow the machine.

`exact` does rebuild its arrays, and shares its solver with the benchmark's reference.

## A clock that runs only while the peer works

A peer's time is the sum of its batches' times, and it takes whatever is due by then. So the generator, the checks, and
turning `delete_left` into differential's single edges cost it nothing. Any error is in the peers' favour.

The checks follow each batch's changes. They used to go over the whole matching, which at a hundred results a second would take
far longer than the peer.
