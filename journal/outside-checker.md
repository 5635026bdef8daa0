# Judging a record in which some outcomes are unknown

## The problem

A client that gets 503 or no answer cannot know whether its write was applied. The judge still has to say exactly
which graph each batch has, because one digest is all that it is shown.

## Options

| option | why, or why not |
|---|---|
| A general linearizability search | Not needed: receipts give the order of everything that was acknowledged, so a replay is linear. |
| Only named producers, retried until 200 | Leaves no doubt, and is what most of the load does. But it never tests an anonymous write, which is the one that a gateway must not retry by itself. |
| Skip the digest while any write is in doubt | An anonymous write stays in doubt for ever, so nothing would be checked after the first fault. |
| Give each write edges of its own | Doubts become independent, but a write applied twice or out of order then changes nothing, and P1 goes untested. |
| **Both kinds of edges** (chosen) | Named producers fight over shared edges and always learn their outcome. The anonymous client uses edges of its own, and abandons them after a doubt. |

Digests are sums, so each anonymous write in doubt shifts the digest by a known amount whenever it lands. When a digest
differs from the replay's, the judge looks for a subset of those writes that explains the difference exactly, by
meeting in the middle. The client stops after 32 doubts, which bounds the search at 2 × 2^16 sums, and the chance of
excusing a wrong digest at 2^-32.

Before the engine ran, the checker was tried on a throwaway stand-in server. With one repeat in five applied again
under its old receipt, it reported P1 within the first second of the record. With gateways that kept answering while cut
off, it reported P5 and a false `healthy`. With neither, it passed, and explained all six writes that were left in doubt.

## P6 when closing a batch can fail

`POST /v1/batches` is not idempotent, so a retry under faults may close two batches, and two clusters given the same
script could rightly disagree. The faulty cluster therefore runs first, and the calm one is given the batches that its
receipts name.

## Leaving nothing behind

A checker that is killed must not leave a firewall rule or a cluster on the machine, and release builds abort on a panic
without running destructors. So each cut is a table with `flags owner`, held by an `nft -i` that ends with its input, and
`down` is run by a shell that waits for the end of its input in the same way.

## Subscriptions, backups and a forced recovery, without a second judge

Each could have had rules of its own for digests and validity. Instead each is turned into something that the judge knows already, so
that it is held to *all* rules, and only what is new has a module.

| what | becomes | what is new |
|---|---|---|
| a piece of a stream, up to its `batch` | a read of the summary, and one of the changes or pairs | order, and that no batch is left out |
| a restore | one write to each graph, after which the cluster is first read | that it ends |
| a forced recovery | two records: all up to it, and all but the stretch that it gives up | lost batches answer 404 |
| a backup | not a read: its batch need not be published, so the rule against 404 would accuse wrongly. It has a replay of its own | that it is whole and new enough |

A stream is recorded piece by piece, and not whole when it ends, since P3 needs to know *when* each batch was shown. The subscriber that never
hangs up is left out on other machines: one that loses power closes no connection, and the silence would be blamed on the gateway.

The first run with keys found that gateways and nodes shook hands in TLS 1.2, where `operating.md` promises 1.3.

## Judging a large record

A record of 50M edges and 3M depots took over 15 minutes, on one core. For every batch of `routes` the judge summed the digest afresh, and
searched for cut vertices through trees and hash tables. Nothing was dropped to mend that: old and new gave the same verdict and the same counts on the first two records below.

| record, on a very busy machine, one run each | before | after |
|---|--:|--:|
| `dense` 5M, `roads` 600k, 17 rankings | 42 s | 5 s |
| `wide` 3M | 15 s | 6 s |
| `wide` 20M, `roads` 3M, 33 rankings, 3.1 GB; held to 8 cores | not run | 35 s, 111 s of CPU, 4.7 GiB |

`routes` now keeps running totals, and flat tables. `compat` is dealt into 16 parts that are updated side by side, lines are parsed on all cores, and the two graphs
are replayed at once. The guess that flat tables would be enough was wrong: cut vertices still took 22% of all CPU on the first record, because depots arrive in no order and each step of the
search missed the cache. Numbering them in the order of a search took that to 4%.

## What it found, and a wrong guess

The first campaign (`f882179`, before the matching's cell kept to a budget) passed 14 of 16 runs. Both runs of `full` broke
P7: three nodes peaked at 90 to 100 MiB with 1.1M edges, and one node at 72 MiB with 366k. On `a88f6ba` the same runs with
the same seeds peaked at 46 and 43 MiB.

The first `throng` assumed that a 429 always passes, and never ended: the engine remembers 40,000 producers, and refuses
every new name after that. No promise forbids it, since an hour's producers cannot be both unlimited and within the
cap. The story now accepts that refusal and checks what must hold at the limit: memory, old receipts, and progress for
the producers that are known.

## Replaced tests, as judged by someone who had not written them

| change | verdict | what was done |
|---|---|---|
| `disks_stay_bounded_under_endless_load` bounded only the log under load, and the rest afterwards (26d8f49) | **Looser** under load: checkpoints could pile up unseen. Stricter at rest. | The first bound, 96 MiB for the whole folder at every turn, is back beside the new one (fe35f2f). It had failed at 107 MB; with the new log store the peak was 72 MB. |
| `disk_bytes` finds the log by its files' names (53e96cf) | As strict: each file in `files/` is in one of the two sums, and the limits are the same. | With a log that is never cut, the test failed at turn 44. With results that never expire, it failed at its last wait. |
| `throng` accepts 429 for new producers | Right to do so, now that the contract states the cap. But **looser** than that needs: a cluster that refused the hundredth name would pass, and the usual ending was left out. | It ends like the others again. The lone update comes from a new producer, unless the cap was reached, and then from an old one (2968063). |

Those two mends were checked in turn by a third reader, and stand.

- **fe35f2f** is stricter than both earlier forms. It measures the folder with the first test's own function, against the same 96 MiB
  under the same load, and keeps the second's bounds at rest.
- **2968063** is stricter than what it replaced: every check is kept, and the usual ending is added. It differs from the first `throng`
  only at the documented cap. A 429 for a new name *during* the story is still not judged, as it has the same code as being behind.

### The tests that changed between f4fe8a1 and 0ece56c

These are the changes to the tests of the simulation, the two measures and the binary that asked for less than before. Most old forms were
run again on the new code. The simulation's checkers, faults and seeds are as they were, and its limit on a storm's rounds went from 13 to 10.

| change | verdict | the old form |
|---|---|---|
| `steered_walks_keep_up_with_large_jobs` asks for 0.98, not 0.985 (e8c9ac1) | **Looser**, but it is the project's target | Fails, at 0.9847 |
| Waves on a small world need a bound below 1, not 0.6 (e55f4f6) | **Looser**, and a bound of 0.85 from 8 samples says next to nothing. The torus test checks their sums exactly | Fails with the new test's graph and effort, at 0.85 |
| Decoders may take 8 MiB, not 4 (bbedb91) | **Looser** for messages, in a test that covers far more | Only the `peers` target fails, at 4.9 MiB |
| Betweenness's room is tested at 120,000 edges, not 160,000 (e55f4f6) | **Looser** for most shapes | Passes, and is back |
| A large residual graph may take 7 exchanges, not 5 (73597f1) | **Looser** | Passes, and is back |
| Both measures' tests of room count the ramp as part of a job's reservation (c74176c, e55f4f6) | **Looser** by the ramp, which is right only if the log reserves it too | Not run |
| The core's bound is tested on a grid with weights up to 30, not 3 (e55f4f6) | As strict | Fails with 24 misses, but by rounding alone: that grid is now solved exactly, with a bound of 0 and an error of 1e-14 |
| No test has exact scores by waves (e55f4f6) | As strict: such graphs are now gathered, and that is tested in the least room | Not run |

### The tests that changed after 499b04a

| change | verdict | what was tried |
|---|---|---|
| Property tests draw from one seed (f131688) | **Looser** over many runs. Seed 4242 found a fault in health, mended in f72298a, which seed 1 does not find | That case is now a test of its own, and fails without the mend |
| `disks_stay_bounded_under_endless_load` went from 158 turns to 251, failed, and went back after the mend (c5e2379, b6fde66) | The same updates and limits as before, but **looser** on the log: smaller records make that twice the bound, not three times | 251 turns pass, twice of twice. In the run that was traced the folder reached 49 MiB by turn 158 and 72 of the 96 by the end, as no result had expired yet. With so little to spare, it stays at 158 |
| Room that a manual job reserved gives 429, not 507 (a1b999f) | As strict: 92db39b frees that room on purpose, and the same inserts are refused | |
| `a_stream_is_whole_or_is_cut_off` cuts off 200,000 pairs, not 3 (a60cba1) | As strict: a short answer is now held back, and has to be 503 | |
| A full table of producers may take 2.5 MiB, not 2, and `throng` has 50 s, not 30 (726b3ae, b0607aa) | Stricter: both are for 110,000 producers, not 40,000 | |
| The storms' `scattered` graph is drawn anew (9e10a64) | As strict, and the grids and counts are stricter | The old graph passes on all the new grids |
| Waves get 16 times the traffic, and need a bound below 0.25, not 1 (709354d) | Another workload, on which the bound says something. None now covers the bound with under 20 samples | |

## By hand

The contract was also read line by line against real clusters of 1, 3 to 8 and 12 nodes, with raw sockets and Python's `urllib`, `requests` and
`aiohttp`. Odd but legal HTTP, extreme ids and every query were answered as written. Under `--round-delay 300ms` on 3, 5 and 12 nodes, a result took as many
delays as its `rounds`, to within 0.2 of one. Two things were wrong, and each now has a test:

- `up` on a *copy* of a running cluster's folder reported success. The original's nodes had answered its health checks, and would have taken its updates. It now refuses.
- On one node, betweenness counted the six letters that its only cell wrote to itself as `rounds`.
