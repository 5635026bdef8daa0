# When a batch closes, and when a writer is told to wait

> Area: the log and its batches. Status: current, with older figures. Summary: when a batch closes, and when a writer is told to wait

An update waits for its batch to close, and then for that batch's job. Closing is the leader's only lever on freshness,
and refusing is its only lever on memory and disk. The rules are in `crates/log/cluster-state` (`leader/pace.rs`, `limits.rs`).
Unless said, figures here are from a very busy machine (load average 50 to 130 on 32 cores); compare them only with each other.

## Close when the cells are free, not on a timer

A timer needs a period that suits every graph, rate and network. Too short, and jobs queue, so that an update waits behind
several; too long, and it waits for nothing. We did not build one. A batch closes as soon as the one before is published,
so slow jobs get large batches by themselves, and a lone update is closed at once. A floor of 100 ms keeps an easy load
from paying for a thousand empty rounds a second.

The floor is a trade between freshness and CPU. One run each of `dense --edges 50M --nodes 128 --rate 500k --duration 28s` with
the constant changed, with the pace of 419dfa9, on a 32-core machine with no other work. Its host was busy, most of all in the
first run, whose p99 is its doing.

| floor | freshness p50 / p99, ms | CPU-s a million | unforced churn a result |
|--:|--:|--:|--:|
| 50 ms | 71 / 731 | 28.5 | 0.09% |
| **100 ms** | 98 / 314 | 20.7 | 0.14% |
| 200 ms | 184 / 440 | 19.8 | 0.32% |

We had expected 200 ms to save a quarter of the CPU, and it did not.

### First: one hop early

On a slow network, waiting for the result leaves the cells idle for one hop in each job, while the batch travels through the relays. So the
leader at first closed the next batch one hop before it expected the present job to end, going by the median of the last five.

    roundhouse bench dense --edges 1M --rate 20k --duration 25s --settle 3s --round-delay 150ms --seed N

Nine nodes, six rounds a job, seeds 1 to 3, every answer checked, at commit e1d6b5d. The loser is that commit with
`OVERLAP_HOP_MS_MIN` set out of reach. The two ran at the same time.

| | freshness p99, ms | the same on `storm` | longest gap, ms |
|---|---|---|---|
| after the last is published | 1871, 1864, 1908 | 1905, 1882, 1948 | 952 to 1082 |
| **one hop early** | 1738, 1716, 1721 | 1759, 1744, 1775 | 813 to 864 |

It gains the one hop that it should. Its risk is a job that takes far longer than the last five: the next is then closed
too soon, and an update can wait for parts of three jobs.

### Now: by measured times

That rule guessed the hop from a job's time and its rounds, was told of `--round-delay`, and left hops under 50 ms alone. On a
network that is really slow the cells are idle for more than a hop, as the report's way up and the close's way to the relays take
time too. So the reporting cell now says how long it worked on the job and whether it had to wait for it. The rest of the time
from close to report is *travel*. The next batch closes one job's work after the last could start, or when the report comes if
that is sooner. It has no setting and no threshold.

    roundhouse bench dense --nodes 16 --edges 3M --rate 100k --duration 20s --settle 2s --seed N

Seeds 1 to 3, the commits side by side. For the slow network, a patch held every frame to or from a worker for 75 ms.

| | slow network: freshness p99, ms | longest gap, ms | `--round-delay 150ms`: p99, ms |
|---|---|---|---|
| one hop early (a6ced06) | 1594, 1461, 1325 | 822, 731, 712 | 2372, 1801, 1791 |
| **measured** (419dfa9) | 1399, 1358, 1270 | 634, 706, 648 | 2220, 1778, 1782 |

Under `--round-delay` the old guess was already right, and the gain is within the noise.

A job that queued says only that travel is *at most* what it seems. Taking the least of the last five jobs would let a queue feed
on itself; leaving queued jobs out made every sixth job late in the test of `pace.rs`, as perfect timing looks like queueing. So
the estimate falls with any job, and rises only with one that did not queue, by at most an eighth of a job.

A batch also closed as soon as it was half full, so that the largest request would always fit. Near saturation that queued four
half-sized jobs, and an update waited behind all of them. Now it closes early only at seven eighths, and a request that does not
fit is held. We have that only from the test's model of the cells, and no comparison on a cluster.

Betweenness gets a job only when it is free, and only at a close: the log is in order, so a job for batch N cannot start once
updates of N + 1 are in. Catching up therefore costs the matching one empty batch, which seemed cheaper than a second kind of entry.

## A 429 is dear

`Retry-After` is in whole seconds, and most obstacles last milliseconds. So the leader holds a request for up to 0.7 s when
only a full batch or reservations in flight are in its way. It can hold just a third of the log's memory, though, which on a
shared node is two large bodies. We thought that refusing the rest would matter only in an overload. It did not take one:
four writers were enough. Now the gateway, which has the body anyway, offers it again for 0.7 s.

Three nodes; each writer sends 0.9 MB bodies back to back for 5 s, and sleeps a second after a 429. Three runs each.

| | writers | 429s | slowest request, s | M updates/s |
|---|--:|---|---|---|
| refuse at once (66e0842) | 4 | 6, 5, 7 | 1.15, 2.21, 2.16 | 2.6, 2.3, 2.9 |
| **offer again** (e1d6b5d) | 4 | 0, 1, 0 | 0.27, 1.12, 0.24 | 3.1, 3.6, 3.5 |
| refuse at once | 16 | 42, 44, 46 | 2.35, 3.40, 3.61 | 3.3, 2.8, 3.2 |
| **offer again** | 16 | 2, 1, 0 | 0.77, 1.26, 1.29 | 3.4, 3.0, 2.8 |

With 16 writers the rate is the same, and the median request is slower (0.3 s against 0.16 s): the waiting is shared fairly.

## Refusing without an entry

If every refusal went through the log, a full log would fill with refused bodies. But a leader that refuses from its own
state may have been deposed, and would then answer 409 to a repeat that is owed a receipt. So it drops the body, proves to a
majority that it still leads, and judges again. With that proof taken out, the simulation's story
`a_leader_that_was_deposed_in_its_sleep_does_not_refuse_a_repeat` gets its 409.

The ledger judges again as it applies, so its caps are part of the replicated state. A cap read from each node's file would let
an edit turn an acknowledged request into a refused one at the next replay. The two settable caps are therefore committed as an entry.
The same holds for the constants: a release that changes one cannot replay an older log.

## Cutting the log

The first plan cut the log at the oldest of the measures' stable checkpoints, and so needed empty jobs and checkpoints from an
idle measure. The ledger now keeps a *trail* for each measure: the entries that it needs, and its closes. A measure with no
updates needs no entry at all. At first the trail had a record for each entry, which capped the log at 40,000 entries, and so
broke the promise of 200,000 updates in a manual batch for a client that sends them one by one. It is now kept in runs.

A run also bridges up to eight entries of the other graph (ef7c701), and the property test of the feed changed with that. A
reviewer found it as strict on what matters: exactly the applied requests are fed, in order. But it had stopped objecting to marks
on entries with nothing for the measure, however many. It now allows eight in a row, and only before an applied request. Its
random events seldom make a longer gap, so a plain test pins that bound.

A checkpoint was due whenever the log had grown by a quarter of the cells' size. At a high rate checkpoints then wrote up to four
times as much as the log. Replay is bounded by the jobs' working time anyway, so it became the cells' whole size (98bbfa3), and
later [half of it](outboxes.md). Removing a 16 MiB segment took 60 to 160 ms on a disk that discards what is freed, and the log's
writer did it, for every segment of a cut in a row. Another task does now (3f03586).

What is left, and why:
- On three nodes with one down, no checkpoint gets its three copies, so nothing is cut. After 4,096 batches they slow to two a
  second, and writes are refused at 1 GiB of log or after about two hours (worked out from the caps, not run). Two copies would do
  for the promise, as the log itself is on only two then. But a damaged log is mended entry by entry and a checkpoint only whole,
  so we keep the slack. `replace` ends the wait.
- At most 110,000 producers are remembered. The contract wants each for an hour, and the ledger must fit a shared node's memory
  and one frame. It was 40,000, at 85 bytes each, until the records were kept encoded, at under 24 (726b3ae). Three full nodes
  then took 110,000 names, and one of them came back with an empty disk, with no node over 40 MiB (one run). To remove the cap the
  ledger would have to live on disk and be sent in pieces.
- A betweenness job that runs for many minutes pins the log too, and at the cap the matching's writers wait for it. Small writes
  reached the cap on entries first, as they were packed sparingly only while a checkpoint was pending, and none can be ordered
  during such a job. Now they are from half the cap on. The cap on bytes remains: 1 GiB or four times the cells' size, unless
  `log_bytes_max` is set. Only a log for each measure would lift that, at the price of two syncs for one order of requests.

## Time

Results must stay readable for a minute, and producers be remembered for an hour, across leaders with unrelated clocks. The ledger
has a clock of its own, which each leader carries on from the last entry, by at most 0.4 s between two looks. It loses time in
elections and pauses, and never gains any. An entry's stamp says when it was proposed, which may be long before it commits. So a
result's minute starts at the stamp of a *later* entry whose proposer had seen it committed.
