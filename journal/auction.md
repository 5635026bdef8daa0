# A continuous auction, in jobs of two exchanges

> Area: the matching. Status: current. Summary: a continuous auction in jobs of two exchanges, and what it cost to make it the default

**The auction is the only method.** Commit 0db576ae removed the sampled one, and `--auction` below is the flag that chose between them. The end of this note lists what that cost.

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

## At full size

`bench dense --claims --seed 811` and `bench storm --seed 812`, each with `--edges 50M --nodes 128 --rate 500k --round-delay 150ms --duration 25s --settle 15s`.
Three runs of each commit in turn on 32 cores, with every answer checked. Three of the six waited much for the host's CPUs.

| | 5c9c6afd | 52025cac with `--auction` | target |
|---|--:|--:|--:|
| `dense`: freshness p99 | 2.35 to 2.52 s | 0.96 to 0.98 s | 1.0 s |
| a claim's answer, p99 | 2.42 to 2.60 s | 0.98 to 0.99 s | 1.5 s |
| pair wait p99 | 2.47 to 2.68 s | **1.71 to 1.73 s** | 1.5 s |
| pairs undone in a second | 1.3 to 1.4% | **2.4 to 2.5%** | 1.5 times |
| the load | 39 to 45 s | 17 to 18 s | |
| `storm`: longest gap | 3.5 to 4.4 s | **2.0 to 3.7 s** | 1.0 s |
| freshness p99 | 4.7 to 6.2 s | **3.1 to 5.9 s** | 1.5 s |
| worst of three samples of the quality | 0.93 to 0.94 | 0.79 to 0.89 | |
| CPU-s for a million updates | 16 to 18 | 26 to 29 | |

No job took over 6 rounds, against 14. A storm misses by CPU: its steps use their whole quotas, in about a hundred copies of cells on 32 cores.
Two later changes were measured in the study:

- Reading offers in place and inlining the walks over links took a quarter off the CPU of those steps.
- A new pair could be evicted before any result showed it. Sparing it for one exchange cut the freed loads that wait for a fourth result from 1.8% to 0.4%,
  and sparing it in the judging too to 0.2%.

I expected the latter to take 0.3 s off the pair wait's p99, and it did not. Three runs of 99b32e19, as above but with `--seed 824` and no claims, had 1.61 to 1.70 s,
a freshness p99 of 0.91 to 0.96 s, and 0.986 to 0.987 of the maximum at worst. That p99 is [the third result](auction-first-exchange.md#guessing), and not the fourth.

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

The next table has the means of exchanges 300 to 600, at 150,000 edges on 4×4 cells of 2 MiB. Bold figures lose over 0.005.

| graph | sampled | auction | overlapped | when read: sampled | auction | churn: sampled | auction | overlapped |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `wide` | 0.973 | 0.997 | 0.996 | 0.969 | 0.996 | 0.1% | 0.5% | 0.3% |
| `nested` | 0.923 | **0.891** | 0.965 | 0.841 | 0.849 | 1.5% | 13.7% | 7.8% |
| `half` | 0.990 | **0.967** | 0.993 | 0.937 | 0.942 | 0.2% | 2.5% | 0.4% |
| `paths` | 0.910 | 0.985 | 0.954 | 0.899 | 0.979 | 0.2% | 2.2% | 0.4% |
| `layers` | 0.925 | 0.942 | 0.982 | 0.880 | 0.920 | 1.1% | 8.9% | 2.5% |
| `sparse` | 0.934 | 0.983 | 0.982 | 0.930 | 0.980 | 0.4% | 5.7% | 0.9% |
| `rush` | 0.991 | **0.980** | 0.998 | 0.984 | 0.976 | 1.8% | 3.4% | 2.7% |
| `fleets` | 0.986 | 0.985 | 0.996 | 0.974 | 0.975 | 0.7% | 1.1% | 1.2% |
| `weighted-dense` | 0.984 | **0.978** | 0.995 | 0.978 | 0.975 | 2.7% | 4.6% | 4.7% |
| `weighted-giant` | 0.985 | 0.984 | 0.994 | 0.979 | 0.980 | 2.4% | 3.5% | 4.1% |
| `weighted-wide` | 0.984 | 0.997 | 0.994 | 0.981 | 0.996 | 0.3% | 0.5% | 0.4% |
| `weighted-sparse` | 0.946 | 0.988 | 0.986 | 0.942 | 0.985 | 0.6% | 3.3% | 1.1% |
| `weighted-fleets` | 0.970 | 0.983 | 0.992 | 0.960 | 0.976 | 1.3% | 2.4% | 2.7% |
| `no-geometry` | 0.975 | 0.979 | 0.993 | 0.970 | 0.977 | 1.5% | 3.9% | 2.7% |
| `magnitudes` | 0.987 | 0.988 | 0.992 | 0.981 | 0.984 | 2.4% | 4.5% | 5.4% |
| `greedy-trap` | 0.991 | **0.969** | 0.997 | 0.963 | 0.956 | 0.3% | 3.1% | 0.5% |
| `windows` | 0.971 | 0.979 | 0.988 | 0.961 | 0.974 | 0.6% | 2.0% | 1.9% |
| `tenders` | 0.956 | 0.964 | 0.973 | 0.942 | 0.954 | 1.3% | 9.1% | 4.4% |

*Overlapped* stands for the rival design, in which a sampled job starts in every exchange. **That design was not built.** The column is today's code
running a whole job for each exchange's updates, with no conflicts between jobs, so a real one could only do worse. It is as good as the
auction or better, except on `paths`. But an update would wait for the relay, five exchanges and two more that validate late proposals, which is 1.2 s before
any work. A storm would still stop results, and it has five times as many jobs to pay for.

*When read* takes off the pairs that updates have broken by the time a result is read: 8.5 hops later for a sampled job, and 4 for the auction.
A sampled result looks better than it is, as it repairs its own batch and then grows old. An auction's result has a batch whose freed loads
are still on their way. That is nearly all that it loses on `nested` and `half`, and no tuning can remove it.

On `dense` with 1M edges for ten minutes, the sampled method climbs from 0.982 to 0.994, and the auction sinks from 0.987 to 0.983.
At 20 ms an exchange both have 0.995, and the auction undoes four times as many pairs.

When a storm deletes every pair of `dense`, the first result comes after 5 or 6 exchanges, with 0.5 to 0.6. Results then come every two.
They have 0.90 after 13 or 14 exchanges, and 0.95 after 21 to 23.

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
| In a storm, cells keep more loads and bid for them at once | the first result comes one exchange sooner, and 0.95 five later | no |
| A new edge between free ends is bid for without a call | `half` 0.962 to 0.964 | no |
| Against the sinking of `dense`: prices leak, lift by half a step, or spare places lead by two steps | each gains 0.002, and the first two add a fifth to a third to the churn | no |
| Eight edges in a bid; less luck; more slack | nothing measurable | no |

**Wrong guesses.** The churn of `weighted-dense` looked like a war of evictions. Counting the bids by kind showed the opposite: sweeps lifted
prices nine steps for each eviction, only moves lowered them, and so moves grew from 160 to 2,350 in ten jobs while free carriers came to cost a quarter of a
weight. The sweep of carriers is the missing half. Later, a loss of 1.5% on a small graph looked like the step's doing, but a
quarter of the step changed nothing. It is the loads that are between two pairs when the cut is taken.

## After the second pass

[Early changes](auction-first-exchange.md) and [patient carriers](auction-churn.md) came later. These are the means of twenty exact checks over exchanges 200 to 600, at 150,000 edges on 4×4 cells of 2 MiB.

| graph | sampled | auction | churn: sampled | auction |
|---|--:|--:|--:|--:|
| `fleets` | 0.988 | 0.988 | 0.8% | 4.0% |
| `greedy-trap` | 0.991 | **0.971** | 0.3% | 3.2% |
| `half` | 0.991 | **0.975** | 0.2% | 2.7% |
| `layers` | 0.897 | 0.947 | 1.0% | 8.1% |
| `magnitudes` | 0.983 | 0.987 | 2.6% | 4.6% |
| `nested` | 0.916 | 0.917 | 1.3% | 16.6% |
| `no-geometry` | 0.973 | 0.981 | 1.6% | 3.8% |
| `paths` | 0.902 | 0.983 | 0.2% | 3.0% |
| `rush` | 0.990 | 0.986 | 1.8% | 3.9% |
| `sparse` | 0.933 | 0.985 | 0.4% | 5.1% |
| `tenders` | 0.961 | 0.962 | 1.3% | 10.9% |
| `weighted-dense` | 0.981 | 0.978 | 2.7% | 5.0% |
| `weighted-fleets` | 0.969 | 0.984 | 1.4% | 3.0% |
| `weighted-giant` | 0.983 | 0.981 | 2.4% | 3.2% |
| `weighted-sparse` | 0.940 | 0.988 | 0.6% | 3.3% |
| `weighted-wide` | 0.983 | 0.997 | 0.3% | 0.5% |
| `wide` | 0.965 | 0.998 | 0.2% | 0.5% |
| `windows` | 0.969 | 0.982 | 0.6% | 2.4% |
| `dense`, 1M edges, exchanges 1,250 to 4,000 | 0.997 | **0.988** | 1.4% | 1.7% |

## At full size again

    roundhouse bench dense --edges 50M --nodes 128 --rate 500k --round-delay 150ms --duration 25s --settle 15s --seed N

And the same with `storm`. The two commits took turns on 32 cores, for seeds 930, 931 and 932. Every answer was correct. Both runs of the last seed, and the auction's second,
waited over 200 s for the host's processors.

| | 5c9c6afd | bfc33b50 with the auction | target |
|---|--:|--:|--:|
| `dense`: freshness p99, s | 2.80, 1.93, 2.95 | 0.92, 0.90, **1.07** | 1.0 |
| pair wait p99, s | 2.87, 2.19, 2.99 | **1.53, 1.54, 1.77** | 1.5 |
| share of the maximum, the worst of three samples | 0.965, 0.971, 0.959 | 0.987, 0.989, 0.987 | 0.985 |
| pairs undone in a second, % | 1.4, 1.3, 1.5 | **2.3**, 1.9, **4.7** | 1.5 times |
| CPU-s for a million updates | 13.4, 11.4, 14.6 | 12.9, 12.4, 17.8 | |
| loading, s | 39.0, 38.1, 38.6 | 16.4, 16.1, 17.6 | |
| `storm`: longest gap, s | 3.53, 3.60, 4.13 | **1.02, 1.29, 1.18** | 1.0 |
| freshness p99, s | 4.91, 5.60, 6.35 | **2.35, 2.56, 2.21** | 1.5 |
| share of the bound: the median result | 0.94, 0.95, 0.92 | 0.92, 0.91, 0.92 | |
| the worst result | 0.92, 0.92, 0.91 | 0.50, 0.48, 0.50 | |
| most rounds | 14 | 4 | 10 |

The auction publishes as soon as it has proved 2+ε. So after a storm that takes every pair it shows the dip, which the sampled method hides by waiting.

## On machines of their own

**The question.** On one computer a storm's steps run in a hundred copies of cells on 32 cores, and we blamed the missed gap on that. Is the gap under a second when each node
has a core, as in the brief? And how much of the 0.2 s that freshness has beyond its five hops is waiting for cores?

128 virtual machines ran a node of 64 MiB each, the workers on one core. Their traffic goes through tunnels that use that core, with a round trip of 2 ms or more, and their processors differ.
`bench` had 50M edges, 500k updates/s, `--duration 25s --settle 15s`. These are single runs, and every answer was right.

| | freshness p99 | pair wait p99 | longest gap | share of the maximum |
|---|--:|--:|--:|--:|
| `dense --claims`, 150 ms | 0.98 s | 1.62 s | 0.43 s | 0.974 of the bound or more |
| `storm`, 150 ms | 2.55 s | 3.4 s | 1.24 s | 0.72 at worst of three samples |
| the same with [fewer sweeps](auction-first-exchange.md#sweeps-in-a-storm) | 2.22 s | 3.0 s | 0.97 s | 0.91 |
| `wide` with its hub, 14M edges, 150 ms | 1.03 s | 1.76 s | 0.44 s | 0.984 |
| `dense`, no delay | 187 ms | 364 ms | 130 ms | 0.995 |
| the same with `batch_pause_ms` 20 | 148 ms | 210 ms | 79 ms | 0.995 of the bound |

- A calm freshness is the same as on shared cores. So its 0.2 s are the jobs' work and the log, and no queue for cores.
- A storm's gap is half as long, but its freshness still misses. An update that just misses the storm's batch waits for a relay and two heavy jobs, whose quotas are megabytes a round.
- The pause between batches saves CPU that nobody else could use here. Without it results come 2.8 times as often, and pairs are undone 1.3 times as fast.

## It became the default without meeting every condition

We had set four: every bold time under 2 s, 0.90 and 0.95 of the maximum 2 s and 4 s after a storm, no family more than 0.005 worse, and churn on dense graphs within 1.5 times.
This is the last comparison, with [rationed searches](auction-ration.md), by the same method as two sections above. *Fast* has `--edges-per-update 5000`, as at 20 ms an exchange.

| graph | sampled | auction | fast: sampled | auction | churn: sampled | auction |
|---|--:|--:|--:|--:|--:|--:|
| `fleets` | 0.985 | 0.989 | 0.997 | 0.996 | 0.7% | 5.4% |
| `greedy-trap` | 0.991 | **0.976** | 0.998 | 0.996 | 0.3% | 3.4% |
| `half` | 0.990 | **0.975** | 0.986 | 0.996 | 0.2% | 2.7% |
| `layers` | 0.917 | 0.947 | 0.969 | 0.983 | 1.1% | 8.1% |
| `magnitudes` | 0.984 | 0.988 | 0.995 | 0.994 | 2.4% | 4.0% |
| `nested` | 0.922 | 0.918 | 0.960 | 0.976 | 1.5% | 16.1% |
| `no-geometry` | 0.974 | 0.983 | 0.989 | 0.993 | 1.5% | 4.0% |
| `paths` | 0.908 | 0.984 | 0.909 | 0.997 | 0.2% | 2.4% |
| `rush` | 0.991 | **0.985** | 0.992 | 0.994 | 1.8% | 3.2% |
| `sparse` | 0.936 | 0.983 | 0.978 | 0.994 | 0.4% | 3.5% |
| `tenders` | 0.960 | 0.959 | 0.981 | 0.979 | 1.3% | 11.0% |
| `weighted-dense` | 0.983 | 0.979 | 0.993 | **0.988** | 2.8% | 5.6% |
| `weighted-fleets` | 0.969 | 0.985 | 0.991 | 0.995 | 1.4% | 2.8% |
| `weighted-giant` | 0.984 | 0.984 | 0.993 | 0.990 | 2.4% | 3.9% |
| `weighted-sparse` | 0.947 | 0.989 | 0.979 | 0.997 | 0.6% | 3.3% |
| `weighted-wide` | 0.985 | 0.997 | 0.989 | 0.999 | 0.3% | 0.5% |
| `wide` | 0.971 | 0.998 | 0.979 | 1.000 | 0.1% | 0.5% |
| `windows` | 0.972 | 0.982 | 0.988 | 0.992 | 0.5% | 2.8% |
| `dense`, 1M edges, ten minutes, three seeds | 0.997 to 1.000 | **0.988 to 0.993** | | | 1.1 to 1.5% | 1.4 to 1.5% |

These are missed:

- At 150 ms, `half`, `greedy-trap`, `rush` and a long run of `dense` lose over 0.005. [Most of that](auction-ration.md#what-the-missing-pairs-are) is loads of the last batches, which no job of two exchanges can place.
  On a fast network only `weighted-dense` does, by 0.0052.
- After a storm of every pair, [0.90 takes 12 exchanges and 0.95 takes 26](auction-first-exchange.md#a-storms-job-in-two-exchanges). With the cells' work that is later than 2 s and 4 s.
- Churn is within 1.5 times on `dense`, but about twice on `rush` and `weighted-dense`, and several times on `fleets` and on sparse graphs.

It won all the same. The sampled method cannot meet the brief's 2 s at all, stops publishing in a storm, and stays at 0.90 to 0.92 on sparse graphs and at the real size.
Its lead is on small graphs, of which its solvers see a large part, and it shrinks by the time a result is read.
