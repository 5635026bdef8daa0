# Undoing fewer pairs for the same size

> Area: the first matching, which 3acb387 is the last to have. Status: gone. Summary: a party in every job, and the dearest paths first: fewer pairs undone, and a quicker cold start

*This is about the first matching, which is gone. Today's is [the auction](auction.md).*

With `--round-delay 150ms` a job of `dense` breaks 0.44% of the pairs, and [the walks](matching-search.md) undid 0.6% to 0.8% to
hold a quality of 0.975 to 0.98. Both figures missed. Counting showed why: 93 of 218 broken pairs were replaced for nothing, and
the rest by paths that undid 2.3 pairs each.

```sh
cargo run --release -p roundhouse-matching --example study -- dense --cell-mib 5 --seed 3 --load-jobs 22 --jobs 60 --checks 2 --edges-per-update 125
```

Quality and churn in the study are deterministic. Options were tried with constants made adjustable, which is not in the
repository. Their quality is the mean of size over bound, which reads 0.002 low, for the second 60 jobs of seed 3. The machine had
two to five times more work than cores, so trust only ratios of times.

## A budget alone buys nothing

| the old search, and | quality | churn |
|---|--:|--:|
| nothing | 0.9785 | 0.57% |
| no path through over three pairs, and a larger allowance of guests | 0.970, and falling | 0.42% |
| no residual edge that the prices call poor | 0.979 | 0.64% |
| free vertices may join any solver's walk | 0.978 | 0.57% |
| five times the sweeps of prices | 0.9795 | 0.61% |

We expected a cap on paths to trade smoothly. Instead short paths between easy vertices strand the hard ones ever further from
each other, and the long paths are then owed.

## What could be had?

A throwaway sequential model saw the whole graph, and flipped paths two jobs after their ends came free.

| paths through at most | taken | quality | churn |
|---|---|--:|--:|
| one pair | dearest ends first | 0.970 | 0.18% |
| two | in any order | 0.965 | 0.29% |
| two | dearest ends first | 0.979 | 0.28% |
| three | dearest ends first | 0.983 | 0.36% |
| three | the same, and never between two cheap ends | 0.987 | 0.42% |

So half the churn could go, and *which* ends a path joins matters as much as its length. In a sum of prices over a path's new
pairs less its old ones, all but the two ends cancel.

## What we built

All of this is in **d3de8a5**. Each row adds to the one above.

| | quality | churn |
|---|--:|--:|
| a party in every job, of two strides; pairs' owners pick the guests, and those wanted from both sides first; free choosers follow them to any solver | 0.978 | 0.47% |
| a relay counts an edge to a free vertex as eight to guests | 0.976 | 0.38% |
| solvers flip the cheapest paths first, a pair costing three octaves of price (six in the end) | 0.981 | 0.49% |
| poor edges stay at home, and so half as many solvers do | 0.983 | 0.46% |
| *instead of the last two:* refuse poor residual edges as well | 0.981 | 0.43% |
| *without* the meetings at owners | 0.981 | 0.45% |
| refusing them, *with* a party in every other job | 0.978 | 0.43% |

Refusing residual edges did as well as the new solver, but leaves a free load beside a free carrier, so we did not. Meetings are
worth 0.002, for about a sixth more time in steps. Their number goes as the square of the approaches, so small jobs save up for
one party.

What failed:

- **Long walks under a stream.** Treating a gap of three jobs' updates as a backlog, as before, gave `nested` 1.34% of churn,
  against 0.86% for ten jobs', at the same quality.
- **Gathering a long party in each of its jobs** changed nothing on `dense`, and lost 0.014 on `layers`, whose prices were then broken.
- **`layers` fell to 0.94**, and we blamed short walks, full solvers and the order of roots in turn. The faster sweep had
  overfilled its channels, so that whole lines kept their first prices.
- **Holding forests back while parties gain** saved two jobs of a cold start on two seeds of three, and cost `layers` eleven. Not kept.

## From a load to 0.98

Prices took 48 jobs to settle, at half a side a job. Shares now take 10 bytes and go out twice a job, so that takes 12.
Overshooting by 0.7 instead of 0.5 took parties alone from 0.954 to 0.966, and by 0.9 to 0.945. For a backlog a pair costs a
solver next to nothing: dearest ends first reached 0.986 in 25 jobs, and shortest paths first 0.978. A harvest used to fill the
channels just as a party strode, which left 745 guests of 10,000, so the party now stands still (**cc0d6e1**). And the log closes
the next batch early for unfinished work, as it does for updates (**3149bd5**).

## Where it stands

The study at 499b04a and at **b080c7f**, with exact maxima, two checks each. The stream begins 40 to 100 jobs after the load.

| | quality | after | churn | after | jobs from the load to 0.98 | after |
|---|--:|--:|--:|--:|--:|--:|
| `dense`, one update to 125 edges, seed 3 | 0.975–0.982 | 0.984–0.985 | 0.64–0.72% | 0.41–0.44% | 35 | 20 |
| seed 4 | 0.975–0.977 | 0.981–0.982 | 0.77–0.80% | 0.47–0.48% | 35 | 23 |
| seed 5 | 0.978–0.982 | 0.984–0.985 | 0.69–0.74% | 0.46–0.47% | 29 | 19 |
| one to 100, at 44 MiB a cell: the graph a tenth the size | 0.982–0.983 | 0.987 | 0.64–0.74% | 0.54–0.57% | 12 | 10 |
| one to 50, as at 3M a second | 0.973–0.975 | 0.977 | 1.25–1.37% | 0.72–0.81% | 31 | 19 |
| `wide`, 2M edges | 0.988–0.989 | 0.989–0.990 | under 0.01% | the same | 2 | 2 |
| new: twelve regions, power-law degrees, surplus on either side; 1.2M edges | 0.977–0.978 | 0.985–0.986 | 0.55–0.59% | 0.36–0.42% | 7 | 4 |
| new: sixty cities in a plane, with capacities; 1.8M edges | 0.985–0.987 | 0.993 | 0.16–0.17% | 0.12–0.22% | 1 | 1 |

The last two were made after the design, and only [the bound's threshold](matching-bound.md) was tried on them.

On real clusters at cc0d6e1, by [earlier-figures.md](earlier-figures.md)'s commands with seed 11, side by side on the busy machine. Every
answer was correct.

| | quality at worst | before | churn | before |
|---|--:|--:|--:|--:|
| `layers` | 0.978 | 0.973 | 0.25% | 0.53% |
| flights | 0.987 | 0.991 | 0.41% | 0.59% |
| `nested` | 0.960 | 0.959 | 0.77% | 1.30% |

`bench dense --edges 50M --nodes 128 --rate 500k --round-delay 150ms --settle 25s`, for 20 to 30 s, with every answer correct. All the runs:

| commit, seed | the machine | 0.98 after the load | quality at worst | churn | freshness p99 |
|---|---|--:|--:|--:|--:|
| 0f53156, 31 | busy | not before the stream | 0.980 | 0.63% | 1.94 s |
| cc0d6e1, 31 | busy | not before the stream | 0.979 | 0.76% | 2.64 s |
| cc0d6e1, 32 | busy | not before the stream | 0.982 | 0.99% | 4.07 s |
| cc0d6e1, 32 | less busy, with the nodes' folders in memory | 18.1 s | 0.989 | 0.32% | 1.68 s |
| 0921328, 31 | busy | 22.7 s | 0.983 | 0.52% | 2.07 s |
| 0921328, 33 | less busy | 20.7 s | 0.982 | 0.40% | 1.79 s |

The first three streams began on a backlog, at 0.959 to 0.976. In the third no result came for 3 s, which the benchmark takes for
rest, so it settled for only 13 s. We suspect the shared disk, and did not prove it. In the fourth, each of the twelve jobs that
sweep prices took about 1.1 s, and the others 0.8 to 1.0.

In the last two, a long party that set out at rest was gathered in the stream's first jobs. One result then undid 4.1% and 2.9%,
and the others 0.40% and 0.34% on average. Size over bound dipped to 0.978 or 0.979 for two results after it, which the one exact
sample did not see. Dropping such a party when a stream begins should spare that, and is not built.

**CPU.** At 50M edges and one update to 700, steps took 2.3 to 2.6 µs an update at 0f53156, and 2.2 to 2.3 at 499b04a, side by
side. **7ab1c5a** then put a mark on free vertices, so that neither roots nor a party's edges need a look at every state, and made
the allowance fall as the cube of a small gap. At 5M edges that took steps from 2.37 to 1.96 µs, at the same quality.

## Misses

- **Churn follows what a job breaks**, at 0.7 to 1.05 pairs for each. So it passes 0.5% wherever a result has lost over about 0.5%
  of its pairs: `nested` (0.8%), the graph a tenth the size (0.55%) and 3M a second (1.1%). On `nested` even the model needed
  0.60% for a quality of 0.946, which is under the target. We keep the quality.
- **The largest jobs** stay at 0.977.
- **A stream that begins before the backlog is mended** pays for it in churn, up to 7% in one result, and mends it slowly: from a
  cold start it had 0.973 after 60 jobs.
- **Where the bound is loose or the gap is wide, parties are larger than before.** Steps took twice as long on the two new graphs,
  three times on `nested`, and a fifth to a half more on `wide`.
