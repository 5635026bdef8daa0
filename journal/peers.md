# Making the peers as strong as they can be

## The problem

A comparison with a badly written peer proves nothing. The figures themselves are in `BENCHMARKS.md`.

## Two forms for differential-dataflow

Both are in `b0af9e5`. These are three runs each at 2M edges and 50k updates a second, on four threads of a busy machine.

| in each round of the fixed point | freshness p99, s | memory, MiB | quality |
|---|---|--:|--:|
| edges that come first at both ends, in one random order (the textbook's greedy) | 3.7, 2.8, 9.3 | 1,068–1,122 | 0.75 |
| **each free load proposes, and each carrier accepts one** (kept) | 1.2, 0.86, 0.85 | 691–704 | 0.79 |

I expected the first to win, because one random order changes few pairs for each update. But it must keep every edge
sorted at both of its ends in every round, and the second only at one.

Either way the matching is a function of the graph alone, so it cannot keep a pair just because it was there before.
That shows as churn. I did not try feeding the last matching back in as an input. That would be faster, but it is our
own design of repairing residual edges, written in another system.

## From scratch is not a straw man

The plain way to write `greedy` rebuilds its arrays from a set of edges for every batch, which takes seconds. The peer
keeps numbered lists of neighbours current instead, and stops at a load's first free carrier. So a pass over 50M edges
takes under 0.1 s, and at 500k updates a second one core stays about as fresh as the cluster. What it lacks is quality
(0.87), durability, and any way to outgrow the machine.

`exact` does rebuild its arrays, and shares its solver with the benchmark's reference.

## A clock that runs only while the peer works

A peer's time is the sum of its batches' times, and it takes whatever is due by then. So the generator, the checks, and
turning `delete_left` into differential's single edges cost it nothing. Any error is in the peers' favour.
