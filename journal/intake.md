# Bounding a graph's queue by time

> Area: the log and its batches. Status: current. Summary: how much work may wait for a graph's cells, and who goes first

**The problem.** A batch took 262,144 updates for each diagonal, and four could queue. Where that is more than a second's work, a load [kept all claims out](bugs/load-starves-claims.md), and results were up to 16 s old.

| option | |
|---|---|
| keep the last place in the queue for claims | done, but a claim would still wait for three full jobs |
| judge claims before the queued updates | a claim must see the updates that were saved before it |
| a smaller cap on a batch | it is ten times too large for one workload, and too small for another |
| **a window that the leader learns from the jobs' times** | chosen. It only delays requests, so it needs no entry and no new format |

The window is the number of updates that fit the time of one job. Large writes wait for it at the leader, in order, and not in a refusal's second of sleep.
Small writes and claims have their own memory at the leader and the gateway, and a quarter of the gateway's turns. At a gateway the graphs take turns.

Three nodes of 1 GiB on two cores of a busy machine, with one `load`, for 20 s. Each cell has the range of three runs, in a debug build.
Rates count published updates, in thousands a second. Freshness is the median and the worst sample, in seconds.

| the load | | rate | freshness | claims: median; worst |
|---|---|--:|--:|--:|
| sets 150,000 weights again and again | before | 559 to 642 | 2.0 to 2.3; 2.6 | none in 25 s |
| | now, alone | 590 to 653 | 0.8 to 0.9; 1.5 | |
| | now, with claims | 377 to 528 | 0.7 to 0.9; 1.3 | 0.6 to 0.7; 1.4 |
| adds new edges | before | 225 to 291 | 7.4 to 8.9; 16.1 | 6 to 19 |
| | now, alone | 381 to 434 | 1.4 to 1.7; 6.3 | |
| | now, with claims | 292 to 324 | 0.7 to 1.0; 1.8 | 0.6 to 0.7; 2.0 |

The old rate for new edges is too low for a fair comparison, as draining the queue doubled the run, and so grew the graph.

**What failed.**

- One time of 300 ms for all graphs cost the first load 37%. A job there spends about 170 ms on the auction, whatever its size. So only a graph with claims gets short jobs, and it pays that price.
- On a far network a job is mostly waiting, and a smaller one is no shorter. The time of a round was first taken from small jobs, and then from the time of a close's travel. Both grow under load, which made the window grow too. It is now the quickest commit.
- A job that is late opens the window, so that a stream is still saved during a fault. At first "late" was judged by the usual job. A large job then let in a larger one, and freshness reached 7 s. It is now judged by the job's own size.
- A first window of 65,536 updates made results 3.8 s old on slow simulated cells, before any job had been timed.

**What it leaves.** A checkpoint or a long repair still makes single jobs much longer than the rest, and the worst figures above miss the aims of 1 s and 2 s.
Graphs share a worker's cores in no fair way. A flood is split into more cells later than before, as the open batch seldom fills.

## Downloads

Beside 60 downloads of one graph on three nodes, another's claims took 419 ms in the median and 610 at the 99th percentile, against 24 and 44 alone.
No queue was to blame: each step of a claim waited for a turn of the event loop, and each turn made a page for every download.
Workers and gateways now do one page for each turn, and the graphs take turns at the memory for pages. Claims then took 37 and 80 ms.
The 60 downloads came to 22.5 a second in place of 27.3, while the other graph's clients did twice as much. A lone download is as fast as before. Those are single runs.

## A window that reaches the cap on a batch

On a grid, the window for claims grew until batches were nearly full. Those are closed at once, so up to four queued, and claims took 1.35 s in the simulation in place of 0.7.
That window now ends at three quarters of the cap, and they take 0.8 s at most.

## Ten times the capacity

An earlier trial had 240 writers that each waited for an answer, and so never offered more than twice the capacity. This one sends requests of 10,000 updates by the clock, and repeats none.
Three nodes had three cores of a machine at a load average of 55 to 105. The capacity is what four writers got saved in the 12 s before. Each figure is one run of 15 s.

| | aim | 64 MiB, before | 64 MiB, now | 1 GiB |
|---|--:|--:|--:|--:|
| goodput, % of the capacity | over 90 | 18, 23 | 86, 97, 74 | 91, 70, 73 |
| claims p99, s | 1 | 0.16 | 0.35, 0.24, 0.34 | 1.43, 1.59 |
| freshness p99, s | 2 | 0.19, 0.19 | 0.22, 0.18, 0.25 | 1.43, 1.92, 1.53 |

Small nodes are bound by room, and [kept it for writers that were asleep](bugs/precedence-for-a-sleeping-writer.md). That is the one change.
The capacity itself was not steady: measured again after each trial, it was 35 to 119% of the first figure. So the goodput is **not shown** to meet its aim.
On large nodes the claims **miss** theirs, but they took 1.1 to 1.7 s beside four writers too. Nothing was tried for that.

Held requests still race when room comes free. All go into the log, and those that lose get 429 at once. With four writers on small nodes that was half of the requests.
To let losers go one at a time was not built, as the room was used all the same.

## Storms on a slow network

At 150 ms a round, two thirds of a calm job are travel. The window took that for work, and so held only twice a calm job's updates. A storm of 400,000 did not fit beside the stream, which then waited a further job.
Worse, one long job, as at a checkpoint, cut the window to less than that job's own updates, just when most were waiting. On a busy machine receipts then took 6 s, while no job took over 2.3.

So a job that ends in time now counts without its travel, which doubles the window there, and a window falls to a job's own updates only after two long jobs in a row. On a fast network only the second rule matters.
It lets one more long job through when the cells have really become slower. The tests in `intake.rs` show both. In [storms on quiet cores](auction-short-jobs.md#on-real-nodes) a receipt's p99 fell by a fifth, and the freshness did not move.
