# When a batch closes, and when a writer is told to wait

An update waits for its batch to close, and then for that batch's job. Closing is the leader's only lever on freshness,
and refusing is its only lever on memory and disk. The rules are in `crates/ledger` (`leader/pace.rs`, `limits.rs`).
All figures here are from a very busy machine (load average 50 to 130 on 32 cores); compare them only with each other.

## Close when the cells are free, not on a timer

A timer needs a period that suits every graph, rate and network. Too short, and jobs queue, so that an update waits behind
several; too long, and it waits for nothing. We did not build one. A batch closes as soon as the one before is published,
so slow jobs get large batches by themselves, and a lone update is closed at once. A floor of 100 ms keeps an easy load
from paying for a thousand empty rounds a second.

On a slow network that leaves the cells idle for one hop in each job, while the batch travels through the relays. So the
leader closes the next batch one hop before it expects the present job to end, going by the median of the last five.

    roundhouse bench dense --edges 1M --rate 20k --duration 25s --settle 3s --round-delay 150ms --seed N

Nine nodes, six rounds a job, seeds 1 to 3, every answer checked, at commit e1d6b5d. The loser is that commit with
`OVERLAP_HOP_MS_MIN` set out of reach. The two ran at the same time.

| | freshness p99, ms | the same on `storm` | longest gap, ms |
|---|---|---|---|
| after the last is published | 1871, 1864, 1908 | 1905, 1882, 1948 | 952 to 1082 |
| **one hop early** | 1738, 1716, 1721 | 1759, 1744, 1775 | 813 to 864 |

It gains the one hop that it should. Its risk is a job that takes far longer than the last five: the next is then closed
too soon, and an update can wait for parts of three jobs. The hop is guessed from the jobs' times, which overstates it when
they are spent computing, so hops under 50 ms are not overlapped.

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

A run also bridges up to eight entries of the other graph (ef7c701), and the property test of the feed changed with that. A reviewer found it
as strict on what matters: exactly the applied requests are fed, in order. But it had stopped objecting to marks on entries with nothing
for the measure, however many. It now allows eight in a row, and only before an applied request. Its random events seldom make a longer
gap, so a plain test pins that bound.

What is left:
- On three nodes with one down, no checkpoint gets its three copies, so nothing is cut. After 4,096 batches they slow to two a second, and writes
  are refused at 1 GiB of log or after about two hours (worked out from the caps, not run).
- A betweenness job that runs for many minutes pins the log too, and at the cap the matching's writers wait for it.

## Time

Results must stay readable for a minute, and producers be remembered for an hour, across leaders with unrelated clocks. The ledger
has a clock of its own, which each leader carries on from the last entry, by at most 0.4 s between two looks. It loses time in
elections and pauses, and never gains any. An entry's stamp says when it was proposed, which may be long before it commits. So a
result's minute starts at the stamp of a *later* entry whose proposer had seen it committed.
