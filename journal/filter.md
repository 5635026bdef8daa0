# A filter before the auction's results

> Area: the matching. Status: current. Summary: P10 in bounded memory, with a wide pass for when readers fall behind

## The problem

The auction publishes chains of evictions half done. In [the gate](market-gate.md), 42 to 80% of its changes with weights gain less than the switch cost S a pair, which breaks P10.
One cure is another method, [blocks](blocks.md), which failed its gate. In the other, the auction goes on unseen, and readers get only what pays.

[The first filter](#the-first-filter), last whole in commit afe359b5, wrapped the auction and kept the readers' pairs in lists of its own. It sent all that stood along both lines in every job, and capped nothing.
On 128 real nodes, the row `weighted-delay` took 66 s of CPU a million updates with it and 31.5 without. The machine had a load of 50 to 100 then, so neither run kept up, and their freshness says nothing.

## The design

`matching/src/filter/mod.rs` has the exchanges and the reasons why each promise holds. The choice among a chain's pairs is the first filter's. The rest is new.

| what | why |
|---|---|
| A load's mate is the readers' pair. | The auction had two pairs for each load already. So a difference takes two marks and no list, and checkpoints, exports and a small graph's solver see the readers' pairs with no further code. |
| A pass may leave out any difference. | That makes a quota safe. What is left out stays as it is, and blocks the made pairs that touch it. |
| Sleepers are hashes in a set that each line's cells share. | They cost no message. A hit blocks a new pair for one pass, which probes its ends. So a false hit delays, and never decides. |
| A pass rides on every second cut, and is published only with the job's end. | An ordinary job keeps its two rounds. One that the auction would end in an odd round takes one more. |
| Further passes see an auction that stands still. | They lead to the same pairs, so none takes another's change back. |
| Free pairs of a long job are rushed, and taken back if need be. | A line's broadcast carries a fifth to a tenth of what the homes can be told one by one. |
| At rest and after a manual batch, the auction returns to the readers' pairs. | It then fills the places that a withheld chain has left spare. |
| A small graph's solution, and a job that begins with no pair, pass unfiltered. | Both keep P10 by themselves, and every import is such a job. |
| Without weights the default S is 0, and ties are published. | Nearly all of such a graph's chains are ties. With weights it is the exact method's 3%, which falls to 0 in the 17th job without an update. |

The auction's quotas are a sixth smaller behind the filter, and no charge has risen. So a full cluster opens, and three nodes of 64 MiB hold what they did.
Two tests hold the cells to their room by the allocator while every pair is outbid. The tests of `room` run behind it too.

### Simpler ways that were weighed and not built

- **Publishing only swaps within one line** needs no chains, but has a greedy rule's quality of 0.94 to 0.96.
- **Rationing evictions** until all undone pairs fit a pass. A twelfth of all pairs stand in a live market, which at 2 billion edges is fifty passes' worth.
- **Drawing the auction back** after every chain. It has moved on by two exchanges when a chain is judged, and its prices would have to go back too.
- **A flag in each record** for "readers have it paired" would spare the broadcast of new pairs. Every join would have to carry it, and a storm's guesses are made before any cell could clear it.

## What it costs

`study FAMILY --edges 1000000 --grid 2x2 --gate=method --gate-delays-ms 150`, with and without `--filter`. Each is one run in the dev profile on a busy machine, where equal runs differ by a third in CPU.
Entries are the auction's and then the filter's. Every job of both took two rounds, and no change of the filter's undercut S.

| family | quality | proved | churn, % a second | µs an update |
|---|--:|--:|--:|--:|
| `city` | 0.9914, 0.9961 | 0.992, 0.996 | 9.2, 2.4 | 1.3, 2.0 |
| `dense` | 0.9686, 0.9676 | 0.961, 0.959 | 6.8, 7.1 | 0.9, 1.3 |
| `market-bookings` | 0.9720, 0.9747 | 0.912, 0.913 | 4.5, 3.2 | 0.9, 1.4 |
| `market-fleets` | 0.9494, 0.9477 | 0.755, 0.769 | 11.3, 9.2 | 5.6, 6.9 |
| `market-freight` | 0.9791, 0.9772 | 0.900, 0.907 | 5.3, 4.0 | 1.1, 1.2 |
| `market-highways` | 0.9697, 0.9595 | 0.846, 0.838 | 7.8, 3.4 | 2.9, 6.8 |
| `market-rush` | 0.9763, 0.9783 | 0.914, 0.917 | 4.1, 2.6 | 1.1, 1.9 |
| `market-shortage` | 0.9648, 0.9794 | 0.933, 0.948 | 11.8, 5.3 | 3.3, 4.5 |
| `tenders` | 0.9316, 0.9376 | 0.738, 0.733 | 9.1, 7.1 | 3.0, 4.0 |
| `weighted-dense` | 0.9397, 0.9496 | 0.814, 0.835 | 12.5, 8.7 | 1.6, 1.7 |

Half of the pairs of `market-highways` stand, which is more than its passes can judge. It loses a hundredth of its weight by that, where the first filter gained.

On 3×3 cells, storms on `dense` with 7M edges and a stream on `wide` with 2.3M kept their two rounds. Their steps took 1.07 to 1.12 times the auction's CPU, and sent 1.6 to 1.8 times its bytes.

At full size, with `NODES_FROM=PROGRAM peers/rows.py ROW --filter`, on a machine with a load of 50 to 140, where freshness says nothing. The first two lines are of a release build, and the others of the dev profile.

| row | peak, MiB | CPU s a million updates | most rounds | proved, least and median |
|---|--:|--:|--:|--:|
| `weighted-delay` without a filter | 57 | 31.5 | 3 | 0.886, 0.899 |
| with the first filter | 59 | 66.0 | 3 | 0.907, 0.919 |
| with this one | 59 | 38.4 | 5 | **0.677, 0.702** |
| `storm` with this one | 48 | 20.7 | 9 | **0.546, 0.790** |

## It fell behind on large grids

The figures above are from before the cures of this section. The runs on few cells hid it, as there a pass holds all that stands. On 8×8 cells it holds a twenty-fifth of the pairs.

    study weighted-dense --edges 3000000 --grid 8x8 --cell-mib 3 --rate 30000 --gate=method --gate-delays-ms 150 --filter

That shows it within a minute: a quality of 0.78, where the auction has 0.98. During the load the auction undoes more pairs than a pass can judge. The two matchings then drift apart, and their differences join into long chains.
A chain that sleeps wakes by one pair at each end in a pass, and holds its room meanwhile. Half of each pass was blocked, and it gained 0.1% while updates took more. It does not recover.

**Holding the auction back failed** (commit abe92e8f). While a pass had put anything off, the auction made no evictions. Quality was 0.87, but the bound loosened to twice the weight, and jobs took up to 44 rounds.
A backlog of 5,000 loads took over a hundred passes of 1,500 links to drain.

So a bounded pass must judge *whole* chains, and as many as the auction makes. That is up to 13 times what a pass holds on 8×8 cells, as its quotas grow with the grid's side.

### The wide pass

`filter/wide.rs` judges each chain in one cell. The hard part is to learn which links form a chain. A made pair lies in the row of the undone pair before it and in the column of the one after it.
So the links are a sparse matrix that is laid out on the grid, and one exchange along both lines squares it. After four, every link knows the least label of the next sixteen, which names its judge.
Labels decide nothing: a judge blocks whatever lacks its neighbour. So quotas may drop any message. On 8×8 cells it holds 30 times an ordinary pass, and takes 12 exchanges.

Entries are of the run above, with three checks 8 s apart. The auction has 0.982 with checks 2 s apart.

| attempt | quality | rounds a job, mean and most |
|---|--:|--:|
| a wide pass whenever the lag has added up to a sixteenth of the weight | 0.964 | 3.2, 18 |
| and no sweeps after a full pass | 0.966 | 2.8, 18 |
| and nothing lingers | 0.963 | 3.0, 18 |
| or 5/12 of a pass stay awake, in place of 8/12 | 0.958 | 2.9, 18 |
| or 11/12 | 0.970 | 2.7, 18 |
| or ordinary passes of 1.5, 2 and 3 times the size | 0.971, 0.977, 0.979 | 2.0, 2 |
| **a pass that follows a full one is larger, and 11/12 stay awake** | 0.979 | 2.0, 2 |

So the wide pass mends a load, but the stream itself needed more than a pass held: 7% of the pairs, where it had 4.5%. The wrong guess was that sleep saves room. A touched sleeper keeps its chain awake for a pass a link.
A *large* pass takes its memory from the auction's second step, whose quotas a calm stream does not use. Labels of 16 links did as well as those of 64 (0.984 both, at 2 s).

- **Twice the size for all lists** passed the cells' room by up to a third of the working memory. Much of that was a list that grew, and so was in memory twice. It is now 7/4, and the lines carry more only while the auction stands still.
- **A wide pass as soon as the lag was a sixteenth** gave the jobs after storms 18 exchanges, although ordinary passes were catching up. It now waits for eight jobs of a lag that does not shrink, unless no update is waiting.
- **Readers had 60% of the auction's pairs for many jobs** after storms on 3×1 cells. A job with a great lag now takes two more exchanges, in which its new pairs are rushed.

Weighed and not built: compact records for the ordinary pass save a quarter at most, as every cell needs each withheld pair's digest. Walkers that follow each chain over several jobs, with a veto for those that an update breaks, would keep two rounds at any size, but are another filter.

### When too much stands

On `market-highways` and `tenders`, the auction's step is about the switch cost, so it undoes a thousand pairs a job for next to no gain. Soon most pairs stand, which is more than a wide pass holds. After a load, ten times what it holds stood on `wide` with 2M edges.
So if half of a wide pass stands after one, the auction returns to the readers' pairs. That takes 7 to 17 more exchanges, and loosens the bound for some jobs, as the auction keeps its prices.

Runs are `study FAMILY --edges 1000000 --rate 10000 --seconds 5 --gate=method --gate-delays-ms 150`, on 3×3 cells of 8 MiB, and for `wide` on 6×6 of 2 MiB. Each is one run, and `tenders` varies by 0.01 with its seed.

| attempt | `market-highways` | `tenders` | `wide` |
|---|--:|--:|--:|
| the auction alone | 0.988 | 0.980 | 0.998 |
| wide passes | 0.949 | 0.953 | |
| and the hidden auction goes by twice the switch cost | 0.956 | 0.962 | |
| or a wide pass comes whenever three quarters of its room have filled (half, for the markets) | 0.953 | 0.953 | 0.925 |
| or a retreat | 0.976 | 0.971 to 0.979 | 0.978 |
| the last two together, which retreat too often for prices to settle | 0.980 | 0.946 | 0.987 |
| **a retreat, and in a rest up to 16 more passes before it** | 0.979 | 0.968 | 0.973 |

A retreat also loses the paying chains that the wide pass had no room for. In a rest on 1×2 tiny cells it threw the same work away every third job, and the graph rested at 0.82 of its optimum.
That was 0.68 with no retreat, 0.80 with only those that lose little, and 0.96 or 0.94 with passes until readers had caught up or for twelve at most (commit 6814186e).

## Why it is not the default for every graph

The gate was the auction's quality within 0.01, with no job of many more rounds. It is met only while the auction changes no more pairs than an ordinary pass can judge. Entries are the auction's and then the filter's, at 1% of the edges a second.

| family | edges | grid, MiB a cell | quality | most rounds | µs an update |
|---|--:|---|--:|--:|--:|
| `weighted-dense` | 3M | 8×8, 3 | 0.982, 0.982 | 2, 2 | 5.8, 10.8 |
| `market-rush` | 1M | 8×8, 2 | 0.986, 0.985 | 2, 2 | 9.5, 22.4 |
| `market-freight` | 1M | 3×3, 8 | 0.989, 0.986 | 2, 2 | 2.5, 4.0 |
| `market-bookings` | 1M | 3×3, 8 | 0.985, 0.986 | 2, 2 | 3.1, 4.5 |
| `market-fleets` | 1M | 3×3, 8 | 0.978, 0.983 | 2, 2 | 11.8, 14.1 |
| `market-shortage` | 1M | 3×3, 8 | 0.981, 0.987 | 2, 2 | 6.9, 17.3 |
| `weighted-dense` | 3M | 16×16, 3 | 0.982, 0.985 | 2, 2 | 15.2, 41.5 |
| `dense` | 3M | 8×8, 3 | 0.989, 0.983 | 2, **16** | 5.0, 7.0 |
| `market-highways` | 1M | 3×3, 8 | 0.988, 0.979 | 2, **26** | 8.1, 16.2 |
| `tenders` | 1M | 3×3, 8 | 0.980, **0.968** | 2, **23** | 7.8, 17.7 |
| `wide` | 1M | 6×6, 2 | 0.998, **0.973** | 2, **18** | 13.0, 20.6 |
| `market-highways` | 1M | 8×8, 2 | 0.986, **0.965** | 2, **27** | 26.7, 32.2 |
| `market-fleets` | 1M | 8×8, 2 | 0.979, **0.939** | 2, **16** | 25.1, 23.3 |
| `tenders` | 1M | 8×8, 2 | 0.955, **0.908** | 2, **32** | 36.3, 24.1 |

The second to the sixth line are from before retreats were added. The machine had a load of 100 to 200, so CPU figures are rough. `a_busy_market_on_a_large_grid_keeps_its_jobs_short` is expected to fail, and so is `in_a_busy_market_on_a_large_grid_readers_have_nearly_the_auctions_weight`, at a share of 0.96.
On 128 real nodes in the dev profile, also before retreats, `weighted-delay` peaked at 54 MiB and proved 0.829 at least, where it had proved 0.677. Its longest job took 17 rounds. Under that load it saved 334,000 updates a second of 500,000, so its freshness says nothing. `quick-storm` peaked at 47 MiB, took 7 rounds at most, and proved 0.592 at least.

## What went wrong on the way

Figures are the exchanges of the worst storm in `deleting_pairs_again_and_again_takes_fewer_exchanges_on_larger_grids` on 9×9 tiny cells, where the test allows the auction 18.

- **All new pairs went along their lines,** and only once the auction had ended: 42. Rushing them did not help by itself: 46.
- **The wrong guess was the quotas.** It was the sets. A load had put nearly every vertex into them, and the lap that renews them also judged each sleeper again, a few in a pass.
  Apart from that *sweep*, the lap still never ended, as some stale loads waited in the backlog: 86. With their marks cleared, the test's limits held.
- **A line was blind** while any cell had an undone pair that it had not named. At 21 bytes a pair that lasted for 16 exchanges after a storm, and at 4 bytes a hash the test of short jobs passes.
- **A fleet with more sleepers than a pass** would have blocked its column for good. Cells now count what they leave out there.
- **Chains that slept at once** lost 0.002 of the weight on `weighted-dense`. They now linger, three links for each new one. Letting the auction go by less of S gained nothing that showed through the noise.
- **The limits differed between cells** in a job's first two steps, as the working memory follows a cell's own inserts until then. They now go by the last job's.

## Other limits

The files `room`, `promises` and `weight_limit` now run behind it too. They found [three bugs](bugs/filter-never-ends-a-manual-job.md).

One seed of a stream with fleets ends at 0.948, where the first filter kept 0.95, and has a test that is expected to fail.

With the filter under most of the auction's tests, no result was wrong. Limits on rounds did. Some figures are from before the last of the cures above.

| case | the auction's limit | the filter | what it would take |
|---|--:|--:|---|
| 12,000 bids outbid every pair, on 1×3 cells of 2 MiB | 28 exchanges | 108 | Each difference crosses both lines in 21 bytes, which alone is over 30 exchanges there. On so few cells a wide pass holds no more. Its test is expected to fail. |
| the same for thousands of small fleets, or for all lone pairs | under 30 | 30 to 85 | the same |
| storms on 3×3 to 9×9 tiny cells | 9 | 10 to 14 | |
| the room of 400,000 deletes comes back | 6 jobs | 9 | The auction's full quotas. |
| a calm manual batch | 7 | 9 | The fill's pairs could be known to all, as a grant's are. The return to the readers' pairs adds six or more when a chain stands. |
| a manual batch on `weighted-dense`, with the default S | 0.98 of the optimum | 0.978 | |
| `tenders` under a trickle, with the default S | 0.985 | 0.954 | Nothing: the switch cost keeps pairs that the test expects to change. |

- A claim on a fleet's pair that readers lack takes at least two more rounds.
- If P4 needs a chain that 24 passes have brought no nearer, the filter stands aside, and the result has an S of 0 and may undo pairs at a loss. No input is known that gets there, since [singles](bugs/claims-beside-outbidding.md) go between the passes.
- The marks take a quarter of a byte a load, and as much again in a long job, and a capacity's update 16 bytes until its job begins. These come out of the working memory, which stops growing at 20 MiB. A full cell of gigabytes of lone edges can thus be 1.5% over its charge.
- In an ordinary pass all cells judge the same chains: 18,000 pairs on nodes of 64 MiB, or 32,000 in a large one.

## The first filter

It compared the first cut of each job, and paid a second pass for every longer one.

### Beside the auction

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

### What was tried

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
