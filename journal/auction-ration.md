# Rationing the auction's searches

> Area: the matching. Status: current. Summary: limiting long searches, so that work follows the updates

**The problem.** The auction's work did not follow the updates. Every free load walked by evictions without a pause, and each eviction paid for eight sweeps.
On cells of the real size a job took 0.1 to 0.3 s of CPU with no update at all. Where loads are too many, the surplus undid pairs until every price had reached the top.

Figures are from `study` with 2M edges on 4×4 cells, as means over exchanges 240 to 720, one run each. Churn is the share of the pairs that are undone in five exchanges.
*Slow* is `--edges-per-update 667`, as at 150 ms an exchange, and *fast* is 5000. `planted` has 100,000. The trials' code is in commit 985355a9.

## What the missing pairs are

Hopcroft and Karp's phases, run on a published result of slow `dense` with 10,000 carriers, sort its 110 missing pairs by how many pairs must change to gain each.

| pairs that must change | none | one | more |
|---|--:|--:|--:|
| missing pairs | 47 | 31 | 32 |

**So my earlier diagnosis was wrong.** I had [blamed the search](auction-churn.md), and meant to add one that undoes nothing. But seven tenths of the loss are loads and carriers
of the last few batches, still on their way. A perfect search could gain 0.003, and was not built. For each pair that an update broke, the auction made 4 evictions and 45 calls,
of which 28 were sweeps. On `planted` it made 11 to 22 evictions.

## The design

A load that is the fifth of a chain of evictions is tired: it takes any spare place, and otherwise rests. A free carrier rests before it lures a load from a pair.
Each job wakes resting searches only while fewer pairs are being undone than the greater of two shares of them:

- five quarters of the share of the edges that its batch changed;
- a hundred times the square of the gap to the bound, less what is on its way. Above a gap of 4% nothing rests.

The second is taken of at most 250,000 pairs a row. On 144 machines, the 40 s after a load had jobs of 300 ms, and set the p99 of the whole run.

| quality; churn | `dense` with too many loads, slow | tight `dense`, slow | the same, fast | `planted` |
|---|--:|--:|--:|--:|
| no ration | 0.9941; 2.73% | 0.9899; 1.78% | 0.9969; 0.60% | 0.9981; 0.37% |
| rest after seven evictions, woken by the gap alone* | 0.9939; 2.63% | 0.9885; 2.20% | 0.9953; 0.46% | 0.9956; 0.19% |
| woken by what was undone, with 40 for the hundred | 0.9936; 2.25% | 0.9902; 1.73% | 0.9949; 0.41% | 0.9958; 0.20% |
| and a new edge or an invitation leaves a load tired | 0.9925; 1.80% | 0.9899; 1.69% | 0.9948; 0.40% | 0.9959; 0.17% |
| **as chosen** | 0.9904; 1.50% | 0.9892; 1.51% | 0.9950; 0.44% | 0.9964; 0.21% |

\* That row also had free loads as a carrier's first choice: see below.

**It is a trade.** The ration costs 0.001 to 0.004 of quality during a stream, and takes 15% to 45% off the churn and the calls. At rest it costs nothing.
Graphs with weights have only [a cap](auction-effort.md), as their bound is 3% to 6% high from the steps alone and so says little about what is left to gain.

On 3×3 real cells, each on a core of its own, it took the median freshness from 192 to 63 ms. Half of the program's time was then in the review of raises, which looked at a fixed
share of the edges in every job. While searches are rationed that share is now 1/4096, and not 1/256 or, after an empty batch, 1/8. Six graphs in the study lost at most 0.0004 by that.

## What did not help

Each is against the fourth row, on tight `dense`, slow.

| change | quality | churn |
|---|--:|--:|
| Two sweeps for an eviction, or none (against the third row) | 0.9893; 0.9877 | 1.84%; 2.06% |
| 32 sweeps, at twice the bytes | 0.9906 | 1.85% |
| Sweep only the carriers that bidders passed over, whose prices are the likeliest to be stale | 0.9894 | 1.85% |
| Those and four others | 0.9899 | 1.70% |
| Do not lift a carrier whose load has a spare place beside it | 0.9901 | 1.75% |
| A carrier always invites a free load first (with no ration) | 0.9887 | 2.07% |

The last surprised me, as each such pair is a gain. But it spends a good carrier on an easy load, and several evictions must undo that.

## With weights

`weighted-dense` with 100,000 edges, four seeds: the mean quality, and the worst of 100 checks.

| change | mean | worst | kept |
|---|--:|--:|---|
| none | 0.9847 | 0.9777 | |
| A free carrier lures at its first call | 0.9866 | 0.9820 | yes, but for fleets: `tenders` then rested 0.01 lower. Churn rises by a tenth |
| A spare place costs half a step, so that a light load cannot evict a heavy one at once | 0.9853 | 0.9774 | yes, for 6% less churn |
| A step of 1/48 | 0.9864 | 0.9799 | no: twice the churn on `windows` |
| A spare place leads by four steps | 0.9853 | 0.9808 | no |
| both that were kept | 0.9861 | 0.9810 | |
