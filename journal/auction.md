# A continuous auction, in jobs of two exchanges

**The auction lives beside the sampled method, behind `up --auction`.** The end of this note lists what keeps it from being the default.

## The problem

At 150 ms a round, freshness p99 was 2.3 to 2.8 s, where the brief asks for 2. A sampled job has five exchanges and jobs do not overlap, so an
update waits up to 11 hops. A storm adds passes, and nothing is published meanwhile. A job also refreshes only 1% of the prices, which
holds sparse graphs at 0.90 of their maximum.

## The design, and the choices in it

| question | chosen | against | why |
|---|---|---|---|
| How long is a job? | two exchanges | one | Totals need a row and a column. With two, a job publishes its own batch, so the log, replay, checkpoints and gateways stay as they are. It costs one hop of five |
| What keeps it valid? | places that lines give out, whose sum every cell checks | a lock on each bidding load | A revocation is heard in the same step by all, so nothing can arrive late. The check is done before any cell reports |
| P4's last sentence | working pairs beside published ones | no evictions in an empty batch | Evictions that gain nothing are how long paths are found, mostly at rest |
| Does a job end? | larger steps, then a call of every vertex, then an ascending auction from zero | porting the audit | The last is the textbook case, and is ten lines. A planted bug makes the tests reach it |
| A fleet's weakest pairs | named when a bidder waits for them | a heap in every cell of the column | A fleet may have a million. It costs a bidder one exchange |
| Small graphs | gathered and solved by flow | the auction alone | Users expect a graph of a thousand edges to be exact |
| Claims | [gathered evidence](auction-claims.md) | | |

## Quality and churn

`study`, seed 1, with graphs and cells scaled down together, and `--edges-per-update 667`, which is 1% of the edges a second at 150 ms.
Quality is the share of the optimum after 300 exchanges. Churn is the share of the pairs that are undone unforced in five exchanges.
One run differs from the next by about 0.005 on the graphs with weights.

| graph | sampled | auction | churn, sampled | auction |
|---|--:|--:|--:|--:|
| `dense` | 0.978 | 0.989 | 0.9% | 1.7% |
| `wide` | 0.952 | 0.994 | 0.2% | 0.4% |
| `sparse` | 0.931 | 0.980 | 0.5% | 4.5% |
| `weighted-dense` | 0.962 | 0.974 | 2.5% | 5.8% |
| `tenders` | 0.960 | 0.966 | 1.7% | 7.9% |
| `windows` | 0.974 | 0.973 | 0.4% | 6.1% |

## What was tried

Each row is one change against the code as it then was, so rows cannot be added up.

| change | result | kept |
|---|---|---|
| A load with a pair may evict, for a heavier edge | `weighted-dense` 0.950 to 0.961 | yes |
| Full fleets are called to raise their price | `tenders` 0.936 to 0.950 | yes |
| Eight loads swept for each eviction; 0, 16 or 24 | none is worse everywhere; 24 is a little better on `dense` and worse with weights | 8 |
| Eight carriers swept for each move, which only raises their loads' margins | `weighted-dense` 0.960 to 0.967, churn 7.3% to 5.8% | yes |
| The same sweep also lowers the price by a step | 0.967 to 0.971, and 0.984 to 0.989 at rest. All the way down at once: churn 7.6% | a step |
| A move cancels eight sweeps of loads | the same quality for a fifth less CPU | yes |
| Sweeps lower full fleets too, to a step under the best rival | `tenders` 0.941 to 0.966, and 0.974 to 0.992 at rest | yes |
| An invited load must gain half a step | `fleets` 0.976 to 0.993. With no gain, equal loads all declined | yes |
| Any swept load may lower its carrier's price | `dense` 0.990 to 0.976, churn 1.6% to 4.3% | only on sparse graphs |
| A free carrier's price falls faster with its age | `dense` churn 1.6% to 2.2% | no |
| Loads that were often evicted pause, and sweeps raise the prices | `dense` churn 1.7% to 1.5%, quality 0.989 to 0.987 | no |
| A free carrier waits four more exchanges before it lures a load | `dense` churn 1.7% to 1.6%; `weighted-dense` 0.976 to 0.970 | no |
| A step of 1/16, or of 1/64 | the larger halves the churn of `tenders`, and loosens bounds to 1.09; the smaller churns half as much again | 1/32 |
| Eight edges in a bid; less luck; more slack | nothing measurable | no |

**Wrong guesses.** The churn of `weighted-dense` looked like a war of evictions. Counting the bids by kind showed the opposite: sweeps lifted
prices nine steps for each eviction, only moves lowered them, and so moves grew from 160 to 2,350 in ten jobs while free carriers came to cost a quarter of a
weight. The sweep of carriers is the missing half. Later, a loss of 1.5% on a small graph looked like the step's doing, but a
quarter of the step changed nothing. It is the loads that are between two pairs when the cut is taken.

## Why it is not the default

- It undoes more pairs: on `dense` more than the 1.5 times that we allow.
- On a small graph with drifting weights it has 0.985 where the sampled method, which sees most of such a graph, has 0.997.
  `quality_holds_with_drifting_weights_too` is expected to fail for that.
