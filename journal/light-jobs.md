# Jobs that repair nothing

> Area: the first matching, which 3acb387 is the last to have. Status: gone. Summary: most jobs of a stream repaired nothing, and took two exchanges

*This is about the first matching, which is gone. Today's is [the auction](auction.md).*

**Problem.** At 59b03c1 `dense` took 13.4 CPU-s a million updates, against a target of 8 ([cpu](cpu.md)). Longer batches save CPU
and cost freshness. We wanted their saving without their wait.

A trace of the study at full size showed how little a job of 100 ms has to mend. It breaks about 350 of 490,000 pairs, and three
jobs in five neither walked nor gathered a party. Yet each took four exchanges, to match a few hundred newcomers that could as
well have waited.

## The design

A result must have the *graph* of its batch at once. How near its matching is to the maximum may lag. So while the search saves up
for a party, a job is **light** (79edd59): it applies its updates, announces the broken pairs, and ends after the two exchanges
that add up the totals. The party's two jobs gather for all of them, and sweep the prices.

A job is light only in a steady stream of 1,000 changes a job or more, within 1 in 60 of the proved bound, and until 1% of the
pairs are at stake or twelve jobs have passed. It is a flowing job with an empty sample, so one that turns out rough or stormy
takes no more exchanges than before.

Two things had rested on the later exchanges.

- **The cover of pairs** missed the broken pairs that were on their way. The first tally now counts them.
- **Room.** A home counts the asks that it is owed only in the second step, and no cell could learn the largest such count in
  time. So a light job claims room for the most asks that any cell has for one home, from every peer. That is too much, and an
  outcome may not claim more than was reserved. So the job ends early only if its inserts have surely reserved that much, and
  otherwise runs its four exchanges.

## Options

    cargo run --release -p roundhouse-matching --example study -- dense --edges 50000000 --edges-per-update 1000 --trace

The rows are from a throwaway variant of that command, which skips the exact solver and takes the constants as arguments. Quality
is the mean of size over bound, and is deterministic. The machine had three or four times more work than cores, so steps are given
as a multiple of the time that the same run took to apply its updates. The rows of one seed followed each other in one process,
160 jobs each, so the later ones had better prices.

| each from the second row | exchanges, seeds 1 and 3 | quality | steps |
|---|---|---|---|
| 59b03c1's search | 4.00, 4.00 | 0.9926, 0.9842 | 2.07, 3.37 |
| light while parties are saved for, as they were | 2.80, 4.00 | 0.9923, 0.9843 | 2.10, 3.23 |
| newcomers priced in light jobs too | 2.80, 4.00 | 0.9919, 0.9845 | 2.27, 3.35 |
| sweeps of prices at about two thirds of the rate | 2.80, 4.00 | 0.9927, 0.9842 | 1.82, 3.02 |
| saving for parties twice as large | 2.48, 3.34 | 0.9923, 0.9862 | 1.97, 2.93 |
| at most six guests for each pair at stake | 2.80, 2.82 | 0.9926, 0.9860 | 1.88, 2.29 |

Seed 3 showed the second waste. Its load leaves a gap of 1.5%, which only better prices close, and the allowance of guests
followed that gap. So it held a party in every job, and gained no more than it does with far fewer guests. Within the tolerated
gap, effort now follows the updates.

We kept the last three, with sweeps at half the rate. In runs of their own, after 100 jobs of the stream:

| guests for each pair at stake | exchanges | quality | least | steps |
|--:|---|---|---|---|
| **6** (6497f13) | 2.45, 2.49 | 0.9891, 0.9865 | 0.9862, 0.9833 | 1.78, 2.12 |
| 5 | 2.45, 2.50 | 0.9875, 0.9864 | 0.9843, 0.9832 | 1.67, 2.10 |

## What it costs

- **Quality** is up to 0.003 lower on average, and saws by 0.006 between two parties. Below 0.983 of the bound no job is light.
- **A load that arrives in such a stream is matched up to twelve jobs later**, and not in the next. One that arrives in a trickle
  is still matched in its own batch.
- **Churn** is the same on average, and comes in fewer results: about 0.5% in the one that gathers a party.
- **Large jobs are as they were**, as with the delay or at 3M a second. With 350,000 updates a job none was light, and the limit
  on guests moved quality by under 0.001.
- **The traps and `wide`** kept their quality and churn in the study (500,000 edges on 2×2, and 2M on 4×4), as they are seldom
  within the tolerated gap. Sweeps at a quarter of the rate loosened the bound on flights from 1.002 to 1.008, so we stopped at
  half.

Real clusters, one run each on the busy machine, with every answer correct, at 59b03c1 and at 6497f13:

| `bench … --duration 30s` | CPU-s a million | rounds, median | quality | churn, % | freshness p99, ms |
|---|---|---|---|---|---|
| `dense --nodes 3 --edges 500k --rate 20k` | 9.1, 8.8 | 5, 5 | 0.989, 0.989 | 0.23, 0.23 | 400, 411 |
| `dense --nodes 9 --edges 2M --rate 25k --fault kill,pause,wipe` | 12.9, 12.4 | 5, 3 | 0.992, 0.993 | 0.07, 0.08 | 463, 413 |
| `dense --nodes 32 --edges 12M --rate 100k` | 9.5, 8.5 | 5, 3 | 0.993, 0.993 | 0.04, 0.05 | 171, 154 |
| `dense --nodes 32 --edges 8M --rate 50k --fault kill,pause,wipe --fault-every 6s --followers 2` | 16.9, 15.6 | 5, 3 | 0.993, 0.995 | 0.03, 0.03 | 356, 403 |
| `dense --nodes 32 --edges 5M --rate 10k --round-delay 150ms` | 37.2, 34.6 | 5, 3 | 0.993, 0.995 | 0.04, 0.04 | 1,628, 1,690 |
| `storm --nodes 32 --edges 5M --rate 50k` | 20.1, 16.9 | 5, 3 | 0.982, 0.983 | 0.13, 0.14 | 292, 308 |
| `wide --nodes 32 --edges 3M --rate 50k` | 27.3, 27.7 | 5, 5 | 0.994, 0.993 | 0.02, 0.02 | 487, 146 |

With the delay, the median freshness fell from 1,151 to 811 ms, but the worst rose from 1,701 to 1,875. We take the cause to be
that the log expects a short job, so that a batch queues behind a long one.

[cpu](cpu.md#a-second-pass) has the figures at full size.

## Wrong guesses

- **That quality could be sold for much CPU.** Guests for each pair at stake are about the same wherever the gap settles, since
  the stream must be mended either way. A third of the allowance saved under a tenth of the steps on seed 1, and cost 0.003.
- **That walks look at too much.** Reading 16 of a hole's links instead of 128, half the approaches, or a third of the roots moved
  neither time nor quality beyond the noise. A party's cost is cache misses for each guest, in the fourteen cells of its two
  lines.
- **That the study at 5M edges would show the gain.** Its cells fit the cache, and its steps are mostly fixed costs. It is good
  for quality only.
