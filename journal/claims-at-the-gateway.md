# Claims outside the cells

> Area: the matching. Status: current, with older figures. Summary: where a claim's answer comes from, what waiting costs, and claims in backups

The cells judge a claim. This entry is about all the rest: how it gets there, how its answer comes back, and how it survives.

## Where the answer comes from

The problem: a claim's answer is known only once a job is published, a repeat must get the same one from any gateway, and no
node may keep a table of all claims.

| option | why not |
|---|---|
| the log remembers each producer's last outcome | the outcomes of a job would have to travel to the leader, and through the log, in a report that is otherwise under 256 bytes |
| the gateway that took the claim remembers it | a repeat goes to another gateway just when the first has failed |
| **the log remembers only the receipt, as for any write, and the outcome is read from that batch's result** | |

Neither loser was built. The choice adds no state anywhere: a refusal is an entry of the view for one batch, and expires with it.
That is why the contract lets a repeat after a minute say only `not_held`.

It needed keys with two ids, since a carrier now has many pairs. The first attempt sent both ids and the value of every entry,
26 bytes in place of 18. A test of far reads caught that: a million pairs took 23 round trips, where it allows 17. Values of 0
and 1 are now two bits, so a pair without a weight takes 18 bytes as before, and a page of larger entries ends earlier.

The second cost showed only on disk. A load that changes its carrier is now two versions in a view's history where it was one, and
the test of endless load passed its bound of 96 MiB, with checkpoints of 14 MB a cell. A version now leaves out the ids that it shares
with the one before (61a7ad3). That test then ended with 51 MB beside the log.

## What a waiting claim costs

At 2,500 claims a second and 2 s an answer, 5,000 wait at once. A gateway on a shared node works on 96 requests with a body,
so claims that kept their turn would stop all updates behind them. Under manual batches they would never leave.

Measured as the growth of a gateway's anonymous memory, with claims waiting on an open manual batch:

| option | claims | each |
|---|--:|--:|
| give back the turn, and wait inside the routes (af3b640) | 350 | 6.5 KiB |
| **return from the routes, and have the server await what is left** (933374d) | 990 | 1.5 KiB |

I had guessed 2 KiB for the first. The connection's task alone was 1.9 KiB, and the rest was the routes' layers with the request's
head. The cap is 1,024 claims for each 8 MiB of a gateway. Beyond it a claim is still saved, and gets its 503 at once. The oldest
could have been sent away instead, as with long polls, but it is the one that is nearest to its answer.

## What a claim costs the log

Requests share an entry only while earlier entries are being committed, so on a fast disk most claims had one each. An entry costs
messages to every log node and relay, and 8,192 of them call for a checkpoint. A claim is answered only after its job, so it can
afford to wait for company. One run each of `bench --edges 500k --rate 100k --nodes 5 --duration 20s --claims`, on three busy cores,
made 26,000 claims. The cells of that commit refused them all, so this is only the cost outside the cells.

| option | the leader's messages in a batch | CPU of all nodes, for a million updates | a claim's p99 |
|---|--:|--:|--:|
| claims are like any request | 943 | 12.5 s | 120 ms |
| **they wait up to 10 ms, or until another request comes** (3ac3f39) | 327 | 6.3 s | 128 ms |

## What a claim costs the leader's memory

A benchmark that first claims half of the pairs, 2,000 at a time, took a node of 64 MiB to 100.5 MiB, which breaks P7. A smaller run
shows it too: `bench sparse --edges 2M --nodes 48 --rate 5k --duration 1s --settle 1s --seed 81 --claims 500 --claimed-share 0.5`.

I guessed that small requests pinned large buffers, or that the feed decoded too many entries. Both were wrong. Page faults by call
stack put 99% in `tokio::spawn`: each write's task took about 50 KiB, and 1,024 are served at once. A future has room for its
largest path, here a refusal that proposes an entry or moves the graph, and each future that wraps it holds another copy.

| option | the leader's peak, one run each |
|---|--:|
| one future for all paths | 72.5 MiB |
| **the rare paths are boxed** | 32.6 MiB |

The large run then peaked at 40.0 MiB. A debug assertion now bounds that future's size, so every test that writes fails if it grows again. It failed at 11 KiB, when only
the path that moves the graph was boxed.

## Claims in a full cluster

A claim reserves no room, but judging it takes memory. So a job takes a bounded number. The log knows nothing of measures:
the gateway tells it which share of a job a request takes, and it adds those up.

A batch that is nearly full of updates is closed early, and at first so was one that was nearly full of claims. That was wrong.
On a slow network a job takes its rounds however little it has, so the early jobs only queued. With more claims than a 2 × 2 grid can
judge (`bench --edges 2M --rate 30k --nodes 9 --duration 20s --claims --round-delay 150ms`, one run each, on three busy cores):

| option | freshness p50; p99 | a claim's p50; p99 |
|---|--:|--:|
| close early (6e687a0) | 3.7 s; 4.9 s | 4.3 s; 6.3 s |
| **the claims that do not fit wait for the next batch, or get 429** (97225d8) | 2.1 s; 2.9 s | 3.6 s; 6.1 s |

At 1,500 claims a second, which fit, a claim took 1.8 s and 2.4 s. With none, freshness was 1.5 s and 1.9 s. Without the delay, all
2,500 a second took 120 ms and 184 ms.

## Claims in a backup

The log after a checkpoint says what was asked for, and who got it depends on the batches. A backup therefore reads the claims from
the result of its batch. A restore could have used the engine's own operation for a pair that is held whatever the capacity,
which moves a result between grids. But a route for that would let any writer break P9. So a restore makes ordinary claims, 256 in
a request, and raises the capacity of a vertex that has too many until they are granted.
