# One matching method, by prices

> Area: the sampled matching of release 0.1.0, which 0db576ae removed. Status: gone. Summary: one method for counts, weights and capacities, and how it came to beat the first

*This is about the sampled method, which [the auction](auction.md) has replaced.*

**Problem.** The first matching had six shapes of job, three searches and nine covers, in 8,670 lines, and none of them knew a weight.
Its light jobs published without repairing, so a new load waited 1.1 s at the 99th percentile where freshness said 0.12 s. We replaced it
with one primal-dual method. `lib.rs` taught that [until the auction replaced it](one-method.md),
[matching-exchanges](matching-exchanges.md) is about its rounds and storms, and this page about its quality.

Figures are from the study, which runs the cells in one process and checks every result against an exact solver. Quality and churn are
deterministic, so one run says all; these are seed 1. Times are a thread's, on a machine with two to six times more work than cores, so
trust their ratios only. 5M edges in cells of 5 MiB strain the quotas as 50M do at 44 MiB, and 50 jobs are five seconds on a fast network.

```sh
cargo run --release -p roundhouse-matching --example study -- dense --cell-mib 5 --load-jobs 28 --edges-per-update 1000 --jobs 50
```

## Weighed on paper

| option | why not |
|---|---|
| An auction at the homes, one bid in two exchanges | With equal weights, loads that can never be matched evict each other until prices reach the top, and again whenever one falls. The contract lets pairs change in an empty batch only for a gain. And it compresses no rounds. We did not build it, so a warm auction is still untried. |
| The solvers' own duals as the prices | With equal weights they say nothing of who has few options, which is all that guides a load or a storm. |
| One temperature for the whole graph | Weights may span six orders of magnitude. Ours is a share of each edge's weight. |
| A coordinate that is averaged along tight edges, to find regions | It costs bytes in every record. A search tree already goes to one solver whole. Untried here. |

## The first version was right, and poor

It passed the checks at its first run, and stalled at **0.93** on `dense`, where the first matching reached 0.99. Each row below is
the quality 30 jobs after a load, with the effort raised to what the solvers hold.

| what we guessed, and changed | quality | |
|---|--:|---|
| Too little effort, or too few price updates: 24 and 10 times as much (50 jobs) | 0.93 | wrong |
| Slack pairs should be roots too (50 jobs, usual effort) | 0.92 | wrong for equal weights; right with weights, 0.976 against 0.970 |
| Trees are not steered: prefer a neighbour whose own pair is slack | 0.94, from 0.92 | kept, at one byte a record |
| The sample drops a tree's own edges for tighter ones: send those first | 0.94 | kept; no gain by itself |
| Trees are too shallow: searches of 1, 2, 1, 4, 1, 2, 1, 8 jobs | 0.94, from 0.93 | in d8c00ac, switched off; then removed |
| **Charge every pair for its slack, the old ones too** | **0.97 to 0.99** | chosen |

The last is the one that mattered. We had assumed, as the first matching did, that only whole augmenting paths may be flipped. But a path
through eight classes of carriers is seldom in one sample. With the charge, a load that has few options displaces one that has many *for no
gain*, and the next job places that one. The prices say which way is downhill, so a long path is walked in pieces, and no piece is wasted.
The stronger the charge, the better: 0.968, 0.980 and 0.990 at a fifth, two fifths and four fifths of the slack. It is now the whole slack,
which leaves no constant. Long searches then did harm, as they are narrower for the same effort: 0.79 against 0.999 on `half`.

It has a price. A load can lose its pair to another of the same weight, and wait a job for the next. Churn is about three times the first
matching's. A dispatcher who wants to keep a pair claims it.

A solver's changes are dropped unless its weight rises, so at rest the walking stops when nothing is gained on the way. `paths` then stayed at
0.959. Now a search that gains nothing at rest keeps its trees, and grows them for up to eight jobs. That reaches 1.000.

## The bound

Smooth prices overshoot the optimum by their entropy: 1.043 on `dense`, and 1.118 at two and a half times the temperature. With equal
weights some best dual is all zeros and ones, so there a carrier's price is rounded, which gives 1.000. It is worse while prices are cold:
1.33 on `wide`, where the first matching had 1.02 to 1.10.

Prices alone cannot promise 2 + ε in a few rounds. After a mass deletion they move a few percent a step. Keeping a second, greedy bound
up to date would need an invariant on every edge. We compute it from scratch instead, and only in a job that needs it, which is an *audit*.
A reader who attacked the code found two ways for an audit to run for thousands of exchanges, both with large fleets. Each has a test now.

## Settings that we measured

`weighted-dense` is at 2.5M edges here, 25 or 30 jobs after its load.

| setting | tried | chosen | why |
|---|---|--:|---|
| temperature | 0.008, 0.015, 0.03, 0.05: quality 0.971, 0.976, 0.980, 0.981, bound 1.032, 1.025, 1.020, 1.023 | 1/32 | We had guessed that a low one gives a tight bound. It only converges more slowly. `rotations`, where greedy gets 0.997, would like less. |
| the same without weights | 1/12: `wide` 0.990 against 0.982, but the bound on `dense` 1.07 | 1/32 | one constant |
| over-relaxation | 0.5, 0.75: 0.984, 0.986. At 0.8 the bound on `dense` began to swing | 0.7 | |
| bonus for a pair | 0.008, 0.03, 0.06: 0.981, 0.978, 0.975, and churn under the delay 1.6%, 1.3%, 1.1% | 1/64 | Effort moves churn more than this does. |
| effort for a pair gained | 4, 8, 16 in a long stream: 0.962, 0.977, 0.990 with weights, and 1.000 for all without | 16 | It is cut back as the gap closes, which spares a graph without weights. |
| effort under updates | all that solvers hold; an eighth, and one for four updates | the second | `nested` fell from 0.97 to 0.94, but a job took a third of the time. Dispatchers wait for the job. |

The study cannot show what a long job costs. On 128 real nodes, 1ffcce1 had a median freshness of 86 ms but a 99th percentile of 396 to 528,
and at 150 ms a round a pair wait of 2.6 to 2.8 s, which was no better than the first matching's 2.4. Jobs at full effort took 300 ms and more,
and updates that came during one waited for it, even if it was a job of the rest before. So a job now gets a third of what solvers hold at rest,
and a twelfth under updates, and solvers are filled to a third. `dense` then needs 24 jobs from its load to 0.98, not 11, and `weighted-dense`
had 0.978 in the stream, not 0.985. [earlier-figures.md](earlier-figures.md) has the waits.

We first let effort follow the pairs that solvers *undid*. Walking undoes pairs for no gain, so effort stayed at its top for ever, at 35 µs an update.

## Against the first matching

Both ran the same generators. The first matching (3acb387) rested after the load until it stopped by itself, which took 54 to 301 jobs.
The new one (1ffcce1) had 50. Quality is after 100 jobs of the stream.

| | as loaded | | in the stream | | churn a result | | µs an update | | loads left waiting | |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| | first | new | first | new | first | new | first | new | first | new |
| `dense` | 0.909 | 0.915 | 0.992 | **0.9998** | 0.07% | 0.23% | 1.1 | 3.7 | 88 | **0** |
| the same, jobs as at 150 ms | | | 0.988 | 0.988 | 0.40% | 0.71% | 0.6 | 1.2 | 147 | 24 |
| `rush` | | | 0.993 | **0.9999** | 0.04% | 0.21% | 1.1 | 4.0 | 119 | 0 |
| `wide` | 0.842 | 0.890 | 0.989 | 0.987 | 0.003% | 0.08% | 11 | 86 | 138 | 4 |
| `sparse` | 0.817 | 0.757 | 0.976 | 0.964 | 0.02% | 0.19% | 8 | 60 | 136 | 214 |
| `nested` | 0.740 | 0.654 | 0.950 | **0.974** | 0.43% | 2.1% | 39 | 109 | 1,053 | 165 |
| `layers` | 0.813 | 0.807 | 0.971 | **0.984** | 0.21% | 0.59% | 42 | 94 | 540 | 108 |
| `half` | 0.501 | 0.501 | 0.996 | 0.995 | 0.04% | 0.08% | 17 | 79 | 643 | 32 |
| `paths` | 0.903 | 0.895 | 0.995 | 0.927 | 0.003% | 0.20% | 7 | 119 | 3,806 | 22 |

So it wins on dense graphs and on waiting, which is what a dispatcher sees, and **loses on very sparse ones, and in CPU everywhere**. On a
sparse graph a price update costs a message for each edge or two, and news of a free vertex travels one vertex a sweep. `paths` at 2M edges
was still converging when its stream began; at 300,000 edges it reaches 1.000 in 141 jobs and holds 0.999. We kept one method all the same,
as the first has no weights, capacities or claims. The caps on effort came after these tables. The first of them about halves the last rows'
time, and takes `nested` to 0.94 and `paths` to 0.91.

| with weights or capacities | greedy | in the stream | bound over the optimum | 50 jobs after it |
|---|--:|--:|--:|--:|
| `weighted-dense` | 0.925 | 0.985 | 1.013 | 0.992 |
| `weighted-giant` | 0.942 | 0.988 | 1.012 | 0.993 |
| `baseball`, where a job deletes an eighth of the pairs | 0.966 | 0.983 | 1.035 | 0.9996 |
| `no-geometry` | 0.869 | 0.973 | 1.038 | 0.983 |
| `magnitudes` | 0.964 | 0.988 | 1.013 | 0.998 |
| `greedy-trap` | 0.530 | 0.998 | 1.022 | 0.9999 |
| `windows`, unseen until the end | 0.975 | 0.984 | 1.033 | 0.987 |
| `tenders`, unseen until the end | 0.944 | 0.974 | 1.103 | 0.989 |

On `rotations` the stream had 0.988 against greedy's 0.990, with a bound of 1.06: **a miss**. Fifty jobs later it had 0.998.

## Other misses

- **A load.** A job has one or two passes, and a batch that brings a graph's good edges last leaves most of them unused. No sample-based
  job of ten rounds that we can think of would reach 0.90 on `half`. A graph that fits one solver is the exception, and is solved whole.
- **Cold prices with weights.** If all loads like the same carriers, prices need many steps to spread them. The first batch of
  `weighted-giant` had 0.87 where greedy has 0.997. Seeding prices from the solvers' potentials is the next thing to try.
- **Resting too soon.** Effort fades when gains are small beside the mean weight. With small quotas, weights of all magnitudes and
  fleets, random markets came to rest at 0.92 and 0.94. Sixty-four more jobs took the first only to 0.94, so patience is not the cure, and we did not
  find the cause. The test asks 0.90 of such markets at those quotas, and 0.95 of all others.
- **Room.** A load's record takes 34 bytes and a carrier's 29, where both took 26. Three nodes with two replicas now hold 426,000 edges that
  share no vertex. The outside checker asks 500,000 of them, and that run fails.
- **Size.** It has 6,500 lines, and about twenty tuned numbers beside the memory quotas. We aimed at a dozen.
