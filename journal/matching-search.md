# A search whose work follows the updates

> Area: the first matching, which 3acb387 is the last to have. Status: gone. Summary: prices and short walks, so that the search's work follows the updates

*This is about the first matching, which is gone. Today's is [the auction](auction.md).*

[matching-quality](matching-quality.md) reached 0.98 with forests, which visit the whole graph for each harvest. In a profile of
`dense` at full size they took two fifths of all the nodes' CPU, and on `wide` half, where results fell 8 s apart. We wanted the
same quality from work that follows the batch. [matching-churn](matching-churn.md) and [matching-bound](matching-bound.md) have
since taken up the misses at the end, and have today's figures.

"Model" is a throwaway sequential simulation, which is not in the repository. "Study" is the engine in one process, where quality
and churn are deterministic:

```sh
cargo run --release -p roundhouse-matching --example study -- dense --cell-mib 5 --seed 3 --jobs 150 --checks 2
```

That is 5M edges under the caps that 50M meet. A job has one update for 500 edges, or 170 with `--round-delay 150ms`, or 50 at
about 3M updates a second. All times are from a machine with two to four times more work than cores.

## First, stop the bleeding

On `wide` a claim is heard by the 12 cells of two lines, of which two or three know the vertex, and the pace charged nothing for
that. **624c4ad** counts it towards a step's cap, and makes the updates pay for each forest. We first let a large gap between the
size and the bound excuse a forest from paying, but a returning hub widens that gap by itself. A rise in free vertices, which was
our sign of a storm, misled us the same way.

## What should steer a search?

In the model a free vertex takes a matched neighbour on paper, the neighbour's mate does the same, and a solver gets all the pairs
on the way. Only the choice of neighbour differs. Seed 2, one update to 200 edges, 300 jobs, no forests:

| take the neighbour whose mate has | moves at each level | quality | pairs gathered for 1,000 updates |
|---|---|--:|--:|
| the most edges, as before | 8 | 0.969 | 46 |
| the most edges | 3, 2 | 0.981 | 121 |
| the shortest distance to a free vertex, kept from job to job | 3, 2 | 0.988 | 102 |
| the most short paths to free vertices, kept likewise | 3, 2 | 0.991 | 91 |
| the same | 2, 1, 1, 1 | 0.994 | 68 |
| the lowest Sinkhorn weight | 3, 2 | 0.993 | 83 |
| **the same** | **2, 1, 1, 1** | **0.996** | **60** |

Distances are what push-relabel and auctions keep. They go stale whenever a free vertex is taken, and needed twice the upkeep.
Sinkhorn's weights belong to the graph alone, so bookings and storms leave them right: with no upkeep but pricing each newcomer
once, the model lost 0.001. We call their logarithms *prices*. Overshooting each correction by half gave 0.994 where plain sweeps
gave 0.990, and overshooting by 0.8 gave 0.982.

No cell sees all of a vertex's edges, so finding its best move would take a third exchange. Letting each cell pick the best among
all its vertices' moves takes two. That gave 0.991 from 37 pairs, where the best move of each vertex gave 0.990 from 29. It is
worse when the pairs must be shared among seven solvers: 0.986 against 0.988. We took the two exchanges.

## From the model to the engine

The first version stalled at 0.88. These were the reasons, and the guesses that were wrong.

- **Prices learned during a load are useless.** Until most of the graph is there, carriers are in surplus, and their prices all
  hit the top of the byte. They now begin when the load ends. Letting prices leak towards the middle instead cost 0.009.
- **A random share of a path is no path.** When a party overflowed, edges were dropped by lot. Those along a walk now go first.
- **Walking while the last party is being solved** picks the very moves that are being flipped: 0.986, against 0.991 for three
  moves in the job after. Now only the first move is made then, and it keeps clear of the old guests.
- **Three moves do not clear a backlog.** From a load, under a stream, they reached 0.97 in 48 jobs and five moves reached 0.979.
  But in the largest jobs three did better than five, 0.973 against 0.966, since they come round more often. So walks are long
  only while the gap is more than recent updates explain.
- Adding the slack of the move's own edge to its cost gained 0.003.
- Letting the solver flip short paths first took the churn on flights from 0.6% to 0.35%, at 0.003 of quality.

No use: steering *forests* by prices (38 or 39 jobs from a load to 0.98, against 34); prices in place of degrees for residual
edges (no change in the model); letting a free vertex join any solver's walk (no change). Forests without rations took 49 jobs, so
those stay.

## When to stop

A path undoes two or three pairs, so quality is bought with churn. A party's cap is 200 × gap² / pairs, which settles by itself
where the stream lets it. It replaced a switch between a small and a large cap at a gap of 1 in 60, which gave 0.994 at 0.22%
churn on seed 2. The square, then with a factor of 150, gave 0.990 at 0.13%. Within that gap a party is also held to undoing 0.4%
of the pairs a result, going by the last one. That changed little on `dense`, and on the power-law graph below it took churn from
0.56–0.70% to 0.41–0.60%, and quality to 0.987.

Forests no longer learn a schedule. Under load one runs only if the bound is over 1 in 30 above the size, and the updates since
the last have paid for its work, or the last gained more than those updates could have cost. On `dense` that is never, once it has
caught up. At rest they still find the long paths and prove the bound.

## Where it stands

The study before (**f4fe8a1**) and after (**a9e70ad**), two checks each. The times also include other work on the cells between
those commits, which halved the cost of applying an update.

| `dense` | quality | after | churn a result | after | µs an update in steps | after |
|---|--:|--:|--:|--:|--:|--:|
| seed 1 | 0.984 | 0.992 | 0.10–0.17% | 0.13–0.14% | 2.0–3.3 | 1.4–1.6 |
| seed 3 | 0.981 | 0.989–0.990 | 0.13–0.19% | 0.14–0.15% | 2.7–3.6 | 1.8–1.9 |
| seed 5 | 0.982–0.983 | 0.988–0.989 | 0.12–0.23% | 0.15–0.16% | 2.8–4.6 | 1.7–1.8 |
| seed 5, one update to 170 edges | 0.978–0.980 | 0.983–0.984 | 0.38–0.55% | 0.41–0.54% | 2.5–4.0 | 1.0–1.3 |
| seed 5, one to 50 | 0.957–0.960 | 0.972–0.976 | 0.82–1.06% | 1.04–1.24% | 1.6–1.8 | 0.6–0.7 |

The traps have 500,000 edges on a 2×2 grid. Each job deletes about 125 published pairs.

| at a9e70ad | quality under load | churn a result | bound over the maximum | jobs from cold to 0.95 |
|---|--:|--:|--:|--:|
| `nested` | 0.981–0.983 | 0.75–0.84% | 1.01 | 8 |
| `layers` | 0.991 | 0.38–0.45% | 1.01 | 6 |
| `half` | 0.996–0.997 | 0.02% | 1.04 | 3 |
| `paths` | 0.999 | under 0.01% | 1.01 | 8 |
| flights | 0.993–0.994 | 0.43–0.45% | 1.07 | 1 |

To see whether we had fitted our generators again, we made two new graphs afterwards, each with 40,000 vertices a side. A job
deletes about 100 published pairs, and the grid is 7×7.

| f4fe8a1, and after (04bc060) | quality | after | churn a result | after | µs an update in steps | after |
|---|--:|--:|--:|--:|--:|--:|
| neighbours in a plane, with 20 nested classes; 2.1M edges | 0.973 | 0.978–0.979 | 0.36–0.37% | 0.32–0.39% | 292–314 | 83–88 |
| power-law degrees on both sides; 0.9M edges | 0.982–0.984 | 0.991 | 0.40–0.49% | 0.56–0.70% | 128–140 | 56–64 |

One run of `bench dense --edges 50M --nodes 128 --rate 500k --duration 20s --settle 10s` at **6668496**, on the busy machine, had
quality 0.992 at 0.10% churn, and was at 0.98 5.1 s after the load. The nodes took 11.3 CPU-s a million updates, and a profile put
about 2 of those in the search.

On real clusters at **04bc060**, one run each on the busy machine, with every answer correct. The traps' commands and earlier
figures are in [matching-quality](matching-quality.md).

| | 0.98 after the load | quality under load, at worst | churn a result |
|---|--:|--:|--:|
| `dense`, 50M, `--round-delay 150ms --duration 14s --settle 22s` | 19.8 s | 0.980 | 0.83% |
| `nested` | 6.0 s | 0.961 | 1.32% |
| `layers` | 3.0 s | 0.975 | 0.54% |
| `half` | 0.9 s | 0.994 | 0.04% |
| `paths` | 2.6 s | 0.998 | 0.01% |
| flights | 0.3 s | 0.991 | 0.57% |

## Misses

- **The largest jobs** miss both targets. One table of solvers is full then, and walks that end at different solvers never meet.
  Seating walks by neighbourhood might help.
- **Churn** is over 0.5% with the delay, and on `nested`, `layers` and flights. On `nested` it is worse than before (1.04%), for
  0.009 more quality. The engine cannot tell these from `dense` in large jobs, where we want the quality.
- **A stream that starts right after a load**, in the jobs of a slow network, takes 48 to 64 jobs to reach 0.98, at 0.6% to 2% churn.
- **A loose bound costs work.** Told that the gap on `dense` was 8% wider than it is, the search took two to three times the CPU,
  for a quality of 0.995 that nobody asked for.
- **The bound is tight only at rest**, or where one side can be matched whole. Under load it was 1.04 to 1.24 of the maximum on
  flights, and 1.02 to 1.17 on `wide`. Prices would give a cover too, but checking it takes a sweep, and it would age by one with
  each insert as the forests' does.
- Graphs with under three edges to a vertex get no prices, and their walks are random. That includes a dense core with a far
  larger sparse fringe.
