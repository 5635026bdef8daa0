# A filter before the auction's results

> Area: the matching. Status: current. Summary: the way to P10 at any size, which is still off

## The problem

The auction publishes chains of evictions half done. In [the gate](market-gate.md), 42 to 80% of its changes with weights gain less than the switch cost S a pair, which breaks P10.
One cure is another method, [blocks](blocks.md). In the other, the auction goes on unseen, and readers get only what pays.

**The filter first lost to blocks,** and was kept only in commit 2343297c. Blocks then failed their gate, so it [has been restored](#restored), as `up --filter` and `study --filter`. On the six markets, blocks had more weight in all twelve runs and less churn in nine, on another seed.
The filter mostly takes less CPU than they do, but a storm and the proof stay the auction's.

**It keeps P10 in the auction's two rounds, with less churn and mostly more weight. It does not do so in the auction's CPU or room,** and it does nothing for the proof or for a storm's first result.

## The design

`matching/src/filter/mod.rs` has the exchanges. To hear of pairs when a job ends would cost two more exchanges, and to send all differences to all cells needs a cap. This is a third way.

- **It compares the job's first cut, and not its result.** The cell of an edge knows that in the first step, so the filter's records ride on the auction's two exchanges.
  One hook in `set_published` serves all six paths that publish. Three more note the early changes, their bidders and the grants.
- **Only what touches an undone pair reaches all cells.** The row joins each undone pair to its load's new one, and the column to the one that takes its place. Each then tells the other line.
  A new pair between two free places stays in its own lines, so a storm's or a load's new pairs are not gathered, apart from the early ones.
- **It publishes the best part of a chain.** Old and new pairs alternate along a path or a ring, and a linear pass picks the heaviest that fit, where an old one counts S more.
  Any connected part of that change could be left out, so each pays. That also holds if a pair was deleted and put back within the batch, whether or not it then owes S.
  The beginning of an unfinished chain is published if it pays, and an evicted load otherwise keeps its place. That is why readers mostly have more weight than the auction itself.
- **A fleet's places are handed over one by one,** so a fleet does not join chains. If it has lost places, the pairs that leave with no successor must go.
- **A claim** makes its pair outweigh all others. That takes no further round if the pair is in the first cut or readers have it.
- **A second pass** of two more exchanges compares the auction's result, if the auction took more than two, or the first cut lacks a granted claim.
- **P4.** With an S of 0 the chosen pairs weigh at least the auction's. So S is halved until the bound is proved, and the result reports it.
- **The state** is what readers have of each load that differs, in the cell of that edge: 20 bytes, and 20 for each differing pair. No other pair is stored twice.

## Beside the auction

`study FAMILY --edges 1000000 --grid 2x2 --gate=method`, with and without `--filter`. Each is one run of seed 1 in the dev profile, with 50,000 updates a second. The machine was busy, and equal runs differed by up to half in CPU.
Entries are the auction's and then the filter's. Every job of both took two rounds. **The filter's undercut share was 0 in every run.** The last column is the mean and greatest percent of the readers' pairs that stood undone.
The `market-` families were run once, after the last change of the code.

| family | delay, ms | quality | churn, % a second | the auction undercuts, % | µs an update | standing, % |
|---|--:|--:|--:|--:|--:|--:|
| `weighted-dense` | 0 | 0.9758, 0.9784 | 23.2, 14.8 | 49 | 2.0, 3.1 | 6, 7 |
| `weighted-dense` | 150 | 0.9397, 0.9514 | 12.5, 9.0 | 47 | 1.2, 1.9 | 12, 14 |
| `tenders` | 0 | 0.9766, 0.9862 | 27.0, 12.3 | 63 | 10.0, 26.2 | 27, 36 |
| `tenders` | 150 | 0.9316, 0.9442 | 9.1, 7.9 | 53 | 3.3, 5.8 | 28, 41 |
| `city` | 0 | 0.9982, 0.9993 | 19.8, 3.6 | 49 | 2.9, 9.7 | 13, 15 |
| `city` | 150 | 0.9914, 0.9961 | 9.2, 2.4 | 50 | 1.3, 2.8 | 17, 18 |
| `dense` | 0 | 0.9911, 0.9903 | 10.0, 8.2 | 1 | 2.0, 2.2 | 4, 5 |
| `dense` | 150 | 0.9686, 0.9703 | 6.8, 5.5 | 2 | 1.1, 1.3 | 8, 8 |
| `market-rush` | 0 | 0.9878, 0.9880 | 5.8, 3.8 | 47 | 2.2, 6.7 | 10, 12 |
| `market-rush` | 150 | 0.9763, 0.9799 | 4.1, 3.1 | 43 | 1.3, 1.8 | 11, 13 |
| `market-freight` | 0 | 0.9889, 0.9852 | 9.4, 6.2 | 56 | 1.7, 4.7 | 20, 28 |
| `market-freight` | 150 | 0.9803, 0.9793 | 5.2, 4.8 | 47 | 1.0, 1.2 | 22, 28 |
| `market-fleets` | 0 | 0.9831, 0.9867 | 24.9, 12.8 | 54 | 14.6, 16.7 | 5, 7 |
| `market-fleets` | 150 | 0.9494, 0.9637 | 11.3, 6.8 | 51 | 5.3, 6.4 | 8, 10 |
| `market-highways` | 0 | 0.9886, 0.9898 | 21.4, 7.6 | 80 | 7.7, 46.1 | 52, 61 |
| `market-highways` | 150 | 0.9697, 0.9758 | 7.8, 4.7 | 76 | 3.0, 10.0 | 53, 62 |
| `market-shortage` | 0 | 0.9858, 0.9917 | 31.8, 8.0 | 51 | 5.3, 15.4 | 16, 21 |
| `market-shortage` | 150 | 0.9648, 0.9800 | 11.8, 5.2 | 48 | 3.1, 6.5 | 21, 24 |
| `market-bookings` | 0 | 0.9862, 0.9866 | 7.5, 5.0 | 48 | 1.9, 4.1 | 5, 5 |
| `market-bookings` | 150 | 0.9727, 0.9751 | 4.3, 3.3 | 42 | 1.3, 1.7 | 6, 6 |

The filter's proved share is the auction's within 0.016, as it has the same bound. On `market-shortage` the cost over the least fell from 1.028 to 1.016, and from 1.069 to 1.039 with the delay.
Only `market-freight` and `dense` lost weight. The cause was not looked into.

| `weighted-dense` on 7×7 cells, 150 ms, one check | quality | proved | churn, % | µs an update | slowest job, ms | standing, % | gathered, % |
|---|--:|--:|--:|--:|--:|--:|--:|
| 10M edges, 100k a second: the auction | 0.9778 | 0.882 | 3.25 | 3.8 | 5 | | |
| the filter, with nothing asleep | 0.9797 | 0.885 | 2.17 | 6.4 | 7 | 6.5 | 6.4 |
| 50M edges, 500k a second: the filter | 0.9806 | 0.877 | 2.36 | 8.4 | 36 | 7.9 | 5.1 |

The auction's own run at 50M edges was stopped for lack of time. There, every cell of the filter heard of 24,000 undone pairs in each job, of 470,000 pairs. Those records take about 75 bytes a pair in messages, and more than that again while they are linked.

The tables have only the first 8 s of a stream. After 120 s of 10,000 updates a second at 1M edges, 4.1% stood on `dense` and 6.6% on `weighted-dense`. No other family was run that long.

**Storms** that delete every pair, at 1M edges on 4×4 cells, took two rounds with the filter too. The worst result had 0.57 of the optimum on `weighted-dense` and 0.61 on `dense`, against the auction's 0.58 and 0.60.
The third result had about 6% more weight than the auction's on `weighted-dense`, and 0.3 to 3% more on `dense`. The longest job of a load took two rounds more.

## What was tried

**The switch cost of the hidden auction.** A freer auction finds more weight, and leaves more standing. The default is all of S, for the least churn and CPU. Entries are quality, churn and percent standing, at 150 ms and with nothing asleep.

| the auction goes by | all of S | half | none |
|---|--:|--:|--:|
| `weighted-dense` | 0.951, 9.0, 12 | 0.953, 10.3, 14 | 0.958, 10.9, 16 |
| `tenders` | 0.940, 7.8, 28 | 0.941, 7.9, 31 | 0.945, 9.6, 38 |

**A cap on what is gathered.** Beyond `awake_max` undone pairs, chains that have stopped changing sleep for a random number of jobs, and stay in their lines. The first design had a change that meets a sleeping chain wait for it.
The wrong guess was that few changes would meet one. On `tenders` the differences grew while the weight fell. Now a chain that is touched wakes in the next job. Entries are quality, percent standing and percent gathered.

| `tenders`, 39,000 pairs | no delay | 150 ms |
|---|--:|--:|
| nothing sleeps | 0.986, 26, 26 | 0.940, 28, 28 |
| a cap of 1,000, and changes wait | 0.974, 31, 6 | 0.896, 39, 9 |
| 250, and changes wait | 0.936, 41, 4 | 0.880, 37, 6 |
| **1,000, and a touch wakes** | 0.983, 25, 9 | 0.939, 31, 15 |
| 250, and a touch wakes | 0.984, 29, 11 | 0.934, 31, 15 |

So the cap is soft. What is gathered follows the auction's evictions of the last few jobs, and was 4,000 to 5,500 pairs with a cap of 250. A hard cap must slow the auction.
Sleep saves little CPU on 2×2 cells, where most goes into the cell's own differences and its lines'. At 10M edges on 7×7, a cap of 4,000 took 6.4 µs down to 5.4 under the first design.
The profile is flat: binary searches, sorts and lookups of edges, none over 6%.

## What it leaves out

- **Nothing caps the differences that stand,** beyond one for each load and cell. Their cell looks them up and sends them along both lines in every job, so that cost follows jobs and not updates. A cluster with short jobs would pay more than these tables show.
  Lines that keep them from job to job would mend that. Drawing the auction back to the readers' pairs was not tried.
- **Its memory is not charged, and its messages have no quota.** A second pass wakes everything, and after a bulk load sends all new pairs along their lines at once.
- Every cell repeats the same choice, so more cells do not make it faster. Giving each chain an owner would take more exchanges.
- Readers may have a free load beside a spare place, at rest and under manual batches, if a withheld chain ends there.
- A claim on a pair that is neither published nor in the first cut costs two more rounds. So does every manual batch, and every change of a graph that is solved whole.
- S is the definition's or 0, with no default formula. A result is called exact only with an S of 0 and no gap to its bound.

## Restored

The code of 2343297c applied to the auction of 0.4.0 without a conflict in its hooks. Three things are new.

- **It begins in place.** Jobs of format 17 pass through it, with the auction's own messages and checkpoints. The first job of format 18 starts from the last result, with no differences. So making it the default will move no graph.
  A field of the layout was the other choice. That would allow new charges, but a full cluster cannot move its graphs.
- **It saves increments.** Its differences go whole into each checkpoint's head, at 40 bytes each.
- **Both checkers judge every filtered result by P10,** and a planted bug that ignores the switch cost is caught.

| first runs | outcome |
|---|---|
| the simulation with `--filter`: 25 plain seeds, 25 with dispatchers, 8 with ticks, 8 with tenants, 4 with growth | all pass |
| the checker's `chaos --nodes 4 --seconds 25 --loads 2500 --spread-from 65536 --rides --followers`, once each, on three busy cores | the auction made 93 changes for a loss in 140 consecutive results, and the filter none in 115 |
| the same runs | subscribers followed 673 batches of the auction, and 306 of the filter. These graphs are solved whole, which always costs a second pass |

**It stays off, as it breaks two other promises.** Each has a test that is expected to fail.

- P7: cells with 2 MB of room took 2.8 MB while 40,000 lone pairs were loaded, where the auction alone keeps to its room. Every new pair goes along both lines at once.
- Under manual batches, a withheld chain can leave a free load beside a spare place.

One idea for the quota has not been tried. Several passes in one job are safe if all move the readers towards the same pairs of the auction: no pass then takes another's change back, so parts only merge, and their gains add up.
That covers deleted pairs and pairs between free places, which need only their lines. A chain that is longer than one pass can carry still has to be gathered through the disk, if P4 needs it.
