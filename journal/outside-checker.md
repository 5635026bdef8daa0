# The outside checker: judging a record in which some outcomes are unknown

> Area: testing and measuring. Status: current. Summary: judging a record in which some outcomes are unknown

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

A stream is recorded piece by piece, and not whole when it ends, since P3 needs to know *when* each batch was shown. The
subscriber that never hangs up is left out on other machines: one that loses power closes no connection, and the silence would be
blamed on the gateway.

The first run with keys found that gateways and nodes shook hands in TLS 1.2, where `operating.md` promises 1.3.

## Claims whose first answer was lost

A receipt tells the judge where a write is, but a claim's effect depends on its outcome. A dispatcher that hung up, or met a fault,
may get only a report for a later batch: held, or `not_held`. That does not say in which batch it was judged, nor whether it was held
for a while.

| option | why, or why not |
|---|---|
| Work each outcome out, from the order of the log | The contract leaves a choice: a claim behind a rival that failed may be granted or `contended`. The judge would have to share the engine's rule. |
| Believe the listing of claims at every batch | It would excuse a claim that was lost, or made up, in the listing and the pairs alike. |
| Dispatchers that never hang up | Faults lose answers anyway, and those are the cases that matter. |
| **Replay the outcomes, and keep such a claim as uncertain** (chosen) | From its receipt to its report it can excuse a refusal or a line of a listing, and never accuses a grant. When the report says that it is held, its right vertex must be within the highest capacity that it had meanwhile. |

Under seed 16, 1,070 of 17,421 grants were of this kind (`granted after doubt` among a run's figures). The others are judged exactly.

The named graphs have a judge of their own, beside that of `compat` and `routes`. Making the older one general would have changed
most of its files at once, on the day that it was needed to check a new engine. The price is that the rules on receipts, labels and
retention are written twice.

The exact optimum is a Hungarian method with capacities, and is itself tested against trying every matching of 2,000 small graphs.

## Judging a large record

A record of 50M edges and 3M depots took over 15 minutes, on one core. For every batch of `routes` the judge summed the digest
afresh, and searched for cut vertices through trees and hash tables. Nothing was dropped to mend that: old and new gave the same
verdict and the same counts on the first two records below.

| record, on a very busy machine, one run each | before | after |
|---|--:|--:|
| `dense` 5M, `roads` 600k, 17 rankings | 42 s | 5 s |
| `wide` 3M | 15 s | 6 s |
| `wide` 20M, `roads` 3M, 33 rankings, 3.1 GB; held to 8 cores | not run | 35 s, 111 s of CPU, 4.7 GiB |

`routes` now keeps running totals, and flat tables. `compat` is dealt into 16 parts that are updated side by side, lines are
parsed on all cores, and the two graphs are replayed at once. The guess that flat tables would be enough was wrong: cut vertices
still took 22% of all CPU on the first record, because depots arrive in no order and each step of the search missed the cache.
Numbering them in the order of a search took that to 4%.

## Promises that name no number

Three rules needed a reading of the contract that a client can hold a cluster to.

**An open batch takes 200,000 updates, but a full cluster refuses inserts.** A client cannot see room, so which 507 is the breach?

| option | why, or why not |
|---|---|
| Every 507 below 200,000 | No cluster could then ever be full. |
| Only in an empty cluster | That was the rule, and it passed a cluster of five nodes that refused after 120,000 updates beside 200,000 edges. |
| Ask `/v1/status` how full it is | That takes the engine's word for what is being checked. |
| **Offer the refused write again after the close** (chosen) | If it is taken, and nothing was deleted, the cluster was not full. It needs no figure for capacity. |

The first form of the story dropped a producer that had hung up and then got 507. The judge rightly reported a write in doubt that never
got its 200, which was the story's fault. It now deletes until such writes are taken.

**`healthy` means that results are being published.** The judge objects once a saved write has waited 30 s, no matching was shown
in that time, and a plain read after the status still gives the old one. Betweenness is left out, as one job may take longer.

**A cut that leaves every node some peers** may make results stale, so going on is not a rule. The judge counts the cuts of 40 s that end
with no result in their last 10 s.

## Text ids and costs, without a second judge

The rules for named graphs are about numbers. Making them generic would have touched the record, the reference and every rule. So under `--rides` each number has one
awkward text, which begins with its hex digits and thus keeps its order, and a cost is a number of cents. Answers are recorded as they came, and the judge turns them back into numbers.
An id that differs by a byte is a breach. Only digests and a pair's worth needed new code. The first run failed on the judge's own mistake: a capacity's term takes the FNV of its id too.
Texts whose FNV collides cannot be had this way. The second recorder below has them.

## The soak

An earlier soak had seen nodes grow by up to 3.4 MiB in 35 minutes. This one ran for 70, on `753aaae5`, with nodes of 64 MiB and no faults.
Two matchings, one with numbers and one with text ids and costs, each stayed at 54,000 edges while every load, truck and owner was new. Loads left by delete, expiry or retirement.
Offers ran out, or were confirmed or released. `routes` had ever-new vertices, followers came and went, and a graph with a new name was made and purged every 5 s.
Each cluster took 27.7 million updates. The one of three nodes also took 430,000 claims, and the one of eight, with two replicas and spread graphs, 271,000.

| median anonymous memory in MiB, in the ten minutes from | 0 | 10 | 20 | 30 | 40 | 50 | 60 |
|---|--:|--:|--:|--:|--:|--:|--:|
| three nodes: node 0, the leader | 14.5 | 14.9 | 14.6 | 14.6 | 14.1 | 14.9 | 14.3 |
| node 1 | 16.5 | 17.4 | 17.8 | 18.1 | 18.6 | 19.1 | 19.4 |
| node 2 | 11.6 | 12.0 | 12.8 | 13.3 | 13.3 | 13.2 | 14.0 |
| eight nodes: the mean of the log's three | 14.0 | 14.9 | 14.8 | 15.0 | 15.1 | 15.4 | 15.2 |
| the mean of the other five | 8.2 | 8.4 | 8.5 | 8.5 | 8.6 | 8.7 | 8.7 |

The highest peak was 42.4 MiB. Open files and disks did not grow, and the status was always healthy. Once all vertices had been deleted, each graph's digest was 0.

**Eight nodes levelled off, but two of the three still rose by 0.4 MiB in ten minutes.** Resident pages cannot tell a leak from the allocator's slack. So three nodes were run again, for 62 minutes and 24.6 million updates, on `c65b5a0c`, reading `mallinfo2` twice a second.

| what was counted | what it did |
|---|---|
| the bytes in use | rose by 1 to 1.3 MiB in the first half hour, and by under 0.07 in the second. Anonymous memory was level from the tenth minute, at 14, 17 and 12 MiB |
| the same with glibc's thread caches off | 4.8, 6.4 and 2.9 MiB, level from the second minute to the fourteenth, when it was stopped |
| live blocks by their stacks, one sample in 8 KiB | no stack grew by more than 50 KiB between the third minute and the twelfth |
| 750 graphs, made and purged in a minute | under 0.3 KiB each after the first 300 |

So the bytes that the program holds do not grow. What grows is the caches of freed blocks, which glibc keeps for each thread and counts as in use: about 4.5 MiB a node.
The three nodes went from 42 threads to 49, and their pools are bounded. That those blocks also pin pages, and so cause the rest of the rise, is a guess.
Near its cap a node hands free pages back, which these never needed to. The first suspect had been the graphs that come and go.

## What the campaigns found

### Seed 50401

On `56ebb8ad`, four runs at a time on 32 cores whose load was 80 to 250. **133 of 134 runs passed.** It had no later program, and so no story `upgrade`.
`backups --keys` failed because the checker gave `restore` a writer's token, which this release refuses. It now gives the admin's.
Later fixes to the filter, the forced recovery, the witnesses and `up` were not in that build.

Of the simulation's ignored tests, those of 600 nodes and of many salvages passed. [That of 1,000 nodes did not](bugs/wide-grid-gathers-twice.md).
An outside script upgraded real clusters of 0.4.0 to `9cea6994`'s program one node at a time, under load and faults, with the exact method, the auction, blocks and routes. All three held.

### Seeds from 77000

On `2dc19942` and three later builds up to `6d0cdaf9`, on six cores that other work shared. **81 of 83 runs passed, and none lost data or showed a wrong result.**
They were about half of the campaign, and runs that it lacks: freight, text ids, blocks, six voters, and nodes of 1 GiB. None had over nine nodes, and `stalls`, `half-dead` and `upgrade` were not among them.

| failed | how | what followed |
|---|---|---|
| `chaos` with 600,000 edges on three nodes of 1 GiB, seed 77002 | Not healthy in 90 s. Six other clusters ran on its cores, and a checkpoint of 3 KB took 0.4 s to read | With that seed and two other clusters beside it, it passed on `d2125218` |
| `frenzy --spread-from 20000 -- --blocks` on four nodes, seed 77003 | Inserts of 5,000 edges got 507 for good, at 79% full | Under blocks each cell of a tiny graph takes 5 MB, and the flag had spread three such graphs over three cells each |

The recorder passed 14 runs. Another outside program replayed the receipts of ticks, groups and withdrawals on up to 9 million weighted edges while nodes failed.
It added up the prices' proof, and restored batches from the archive. All its 12 runs passed.

Two slow upgrades from 0.3.0 had been reported. Under overload, claims came back after 4 to 9 s, in which the cells ran the old jobs again. With 250 graphs, writes came back within about a second in three runs.

One stall is open. Three nodes of 1 GiB were given 200 matchings of 16,000 edges. From the 90th on they lacked room, and exact graphs went over to the auction one at a time.
Each move took 0.75 s, of which the export and the import were 60 ms, and the rest was the pauses of several loops. One write got 429 for 30 s. Release 0.3.0 loads all 200 in 8 s.

### Seed 90210

On `d6b4d13a`, in a release build, on 32 cores. **All 127 runs passed.** Those of `upgrade` went from 3e8a577a to that build.

The recorder made eight runs, and its judge passed five. It still lets a block whose time has passed bar inserts, which [was a bug](bugs/past-deadline-eats-inserts.md). With that one rule replaced, the other three passed too.

### Seed 5202

On `96a68fa4`, in an optimised build that is not for release, on 22 cores. **122 of 124 runs passed, and none lost data or showed a wrong result.**
Both of `stalls` had four cores without another run, and passed. So did the three of `upgrade`.

| failed | how | what followed |
|---|---|---|
| `full-of-routes`, seed 520233 | No room came back within 90 s of the deletes, as their job had not ended. The replay before it took 40 s, beside ten other runs | With that seed, alone on four cores, it passed |
| `full-of-routes --loads 3000 --rides`, seed 520320 | As the cluster filled up and restarted, small graphs moved nine times in 31 s, and three stayed on two cells. Half of `routes` was then deleted, and that graph took inserts again. But writes of 3,000 and 5,682 rows to two small graphs got 507 for 90 s, with the fullest node at 68% | **Not mended,** and [a known issue](../docs/known-issues.md). It is no matter of time. Probably the second cells' working memory takes the spare room |

The other programs, which the next section describes, held in 31 of 33 runs with new seeds. One met the 413 on an import again.
In the other, [`salvage` refused sound folders](bugs/salvage-refuses-a-running-expiry.md). With the mend, those folders give the digest that the recorder's own model has.

### Seed 5201

On `753aaae5`, with five runs at a time on six cores, of which the soak took about half. **115 of 123 runs passed, and none lost data or showed a wrong result.**

| failed | how | what followed |
|---|---|---|
| both of `stalls` | gaps of up to 1.5 and 2.4 s | They need cores to spare, and had none |
| `frenzy` on 24 nodes, `great-batches` on 9 | not healthy in 90 s | With the same seeds and fewer runs beside them, both passed. The second's own folders healed in 42 s, with about 75 CPU-s of replay |
| `chaos` and `repeat` with 800,000 routes | betweenness was over 90 s late | Both failed again on those cores, where a job took 40 to 50 s. On ten cores `chaos` healed in 52 s, and 0.1.0 in 24 s, a few minutes later and with less load. Two jobs on a smaller world took 49 CPU-s with either program |
| `great-batches` on 16 nodes | an insert got 507, and was taken later with nothing deleted | In between, a cell had left the fullest node for one without relays. It looks like a rescue from a node that was starved for a moment. So room depends a little on where cells lie. Not mended |
| `full --loads 3000 --rides` | `compat` was full at 421,000 edges. Then small graphs moved to and fro, and it was not healthy in 90 s | The first was the run's mistake, as four more graphs shared the room. It became `full-of-routes` with that load, and `full` with 600 loads. The second did not come again with that seed, and is [a known issue](../docs/known-issues.md) |

Programs that are not part of the project, with a model of their own, tried what the checker cannot:

| program | what it does | held |
|---|---|--:|
| a second recorder | follows every batch and claim of graphs with costs, colliding text ids and overlapping deadlines, under storms with hubs and outbidding. Nodes are killed, paused, slowed, cut off, wiped, added, drained and upgraded one by one. Backups and salvages are restored | 8 of 8 |
| the same | one log node's clock is off by 5 s to 116 days | 2 of 2 |
| an upgrade from `5c9c6afd` | writers, sources and dispatchers go on while the old cluster is stopped or killed: full, moving, or with an old or empty disk. Nodes are killed during the conversion | 30 of 30 |
| odd shapes | chains, blocks and fleets with extreme weights and costs, thousands of claims, and ε down to 0.01 | 7 of 8 |
| the same | with `undrop` amid kills; and P6 between a calm and a crashing cluster | 8 of 8 |
| full graphs | a graph with 1,500 claims is filled, meets storms, loses a disk, and is restored into an equal cluster | 6 of 6 |

Three of those runs first failed by the program's own mistakes, and were run again with their seeds: it had relied on the order of pairs, and read the peak of a process that had only just started.
The one that did not hold showed that an import of 100 claims with text ids can get 413, and so [could `load`](bugs/load-of-text-claims-is-too-large.md).
Once, a graph with costs published over 400 results of one weight after its last update, and had not come to rest after a minute. The auction allows itself 500 such jobs.
The release's own clients showed [one break](bugs/unknown-parameter.md), and reading its contract showed that a batch no longer always takes 1,000 claims.

### Seeds 85 to 141 in one table

Someone who had written none of the engine chose these runs and wrote their judges. An author of the engine started those of seeds 95 and 97. All are of release builds, with several runs at a time.

| commit | seed | the campaign's 108 runs | second recorder | recoveries from old logs |
|---|--:|---|---|---|
| `5181ef6e` | 141 | **108 of 108** | 15 of 15 | not run |
| `6a427799` | 137 | **107 of 108** | 22 of 43 | not run |
| `6a427799` | 97 | **13 of 13**: those with forced recoveries, replacements and failing disks | not run | 12 of 12 |
| `40780d2f` | 95 | **108 of 108** | 21 of 21 | 12 of 12 |
| `95db7b2d` | 91 | **24 of 24** passed, among them the largest. The rest were not run | 12 of 12 | 10 of 12 |
| `ea2a7534`, `2138b4a1` | 87 | **107 of 107**, spread over the two | 20 of 21 | 15 of 16 |
| `1839575c` | 85 | **107 of 108** | 21 of 21 | 7 of 10 |

Eight small fixes came after `5181ef6e`, to forced recovery, `restore`, the Postgres connectors and Python. The campaign was not run again on those.
The failures with seed 137 lost no data and showed no wrong result. Two were the recorder's own, and the rest are mended.

With seeds 85, 87 and 91, each failure was
either in a forced recovery or an error of the check itself. The last two columns are of programs that are not part of the project:

- **A second recorder and judge** adds sources, `explain`, imports, writes that race with drops, and failing writes, renames and opens. Three runs in 21 also have the Python
  client, the commands and all four connectors under the faults.
- **A third program** forces three to five recoveries in a run, from a log that is older than the checkpoints. It has 3 to 16 nodes at the start, and claims, moves, creations, drops, adds and drains.
  It names workers as lost too, and some runs damage checkpoints or fill the cluster. Each graph must go on from a start of its own history, with that start's claims, and all later answers must follow from it.

**`95db7b2d` could lose all data once its log nodes had changed.** The third program met that in one run. So a fourth was written, which replaces, adds and drains nodes, interrupts those commands,
and stops the cluster. It then starts the nodes in any order and up to 65 s apart, on empty, old or current disks, with or without a forced recovery, and twice in a run.

| what was broken in `95db7b2d` | since |
|---|---|
| K3: a forced recovery did not wait for a surviving log node that had joined later, and lost what only that had, which could be everything | [mended](bugs/recovery-forgets-a-later-log-node.md) |
| H10, B2: a cluster that had grown from one node began again, empty, on two emptied disks, and gave up the third | [mended](bugs/two-empty-disks-start-a-second-log.md) |
| J6: a recovery from a log that had missed one replacement gave a vote to the new node of another, which could then never be finished | [mended](bugs/redone-replacement-takes-the-wrong-node.md) |
| A recovery from a log that had missed a replacement waits for ever if another of its nodes is gone for good, although a majority runs. Nothing is lost | [mended](bugs/old-log-counts-a-replaced-node.md) |

Of 100 runs without force on `95db7b2d`, 99 passed, and one met [a known issue](../docs/known-issues.md): a first node that returns with the disk and the file of when it was alone.
Of 72 with force, 14 failed, and those pass with the first two mends. In one more the program had left no whole checkpoint.
Then came 108 runs with new seeds, on `6408678c` and `deea9121` in builds that are not for release, and **none lost data**. Two met the third bug, and pass with its mend. Three met the fourth.
In two the program had again left no whole checkpoint, which the status said.

**At full size,** on `95db7b2d` and ten cores, with nodes of 64 MiB whose folders were in memory. Each was run once, with `beside`:

    roundhouse bench GRAPH --edges 50M --hub both --storm-every 8s --rate 200k --duration 50s --settle 3s --quality-samples 1 \
        --fault kill,pause,wipe --victim worker,leader --fault-every 7s --followers 2 --seed N

`dense`, on 160 nodes, met seven faults. The benchmark found all 76 results correct, and the judge no rule broken. The highest peak was 39.5 MiB.
`wide` **did not fit 360 nodes**: it got 507 at 49.7 million edges, and so met no fault and was not judged. They give the matching 12×12 cells, and the hub's 5 million edges lie in twelve of them.
On 480 nodes it met five faults. The benchmark found all 29 results correct, and the judge no rule broken. The highest peak was 45.3 MiB.
`dense` was run again on `6a427799` and twelve cores. It met seven faults, all 236 results were correct, and the judge found no rule broken. The highest peak was 41.1 MiB.
So it was on `65e6f237`, with 386 results and a peak of 43.1 MiB.
[earlier-figures.md](earlier-figures.md#with-the-hub-storms-and-faults) has the figures.

### Seed 141

On `5181ef6e`, all 108 runs passed, and so did 15 of the second recorder, with its stricter rules.

### Seed 137

On `6a427799`, 107 of the 108 runs passed. In `great-batches` on five nodes a graph got 507 [until its neighbour had moved](bugs/neighbour-does-not-make-way.md).
The second recorder made 43 runs, with stricter rules than before. In 19 [a claim's own batch was not published](bugs/claims-batch-skipped.md), and in one
[a read gave up before its `wait_ms`](bugs/wait-cut-short.md). Two raised alarms that were its own errors. None showed a lost update or a wrong result.

Testers who read the code and aimed their faults found far more, above all in forced recovery, in changes of the log's nodes, and in the clients and connectors.
Each fix was then given to a new tester. Many turned out to be incomplete or to have caused another bug, as their files say.

### Seed 91

On `95db7b2d`, 24 runs of the campaign were made, and passed. They had all five of `great-batches`, both with 800,000 routes, and the three of forced recovery.
Two of the third program's twelve runs failed. One was its own error, and passes now that this is corrected. In the other a recovery
[forgot a log node that had joined later](bugs/recovery-forgets-a-later-log-node.md), and it passes with that mend. No story of the campaign had shown this.
[The first section on these seeds](#seeds-85-to-141-in-one-table) has the search that followed.

### Seeds 85 and 87

Someone who had written none of the engine made these runs, all of release builds. They had eight cores, with up to nine runs at a time.
**Outside forced recoveries, none showed a lost update, a wrong result, or a claim that was granted, kept or refused wrongly.**

| commit | runs | passed |
|---|---|---|
| `1839575c` | the whole of `campaign --seed 85` | **107 of 108** |
| `9aa7d5d1` | the one that had failed, with its own seed, and five of `campaign --seed 87` | 6 of 6 |
| `ea2a7534` | of `campaign --seed 87` | **50 of 50** |
| `2138b4a1` | of the same: ten of those again, among them all of forced recovery, and 57 others | **67 of 67** |

That leaves one of seed 87's 108 runs not run: `great-batches` on 16 nodes.

The run that failed was `full --nodes 1 --seed 8565 -- --memory 24MiB`, and [the story was wrong](#seed-85): room had come back
within a second. The 108 runs on `1839575c` had:

| saved writes | reads | claims | steps of the nemesis | changes of grid |
|--:|--:|--:|--:|--:|
| 1,427,774 | 795,711 | 52,821 | 4,894 | 122 |

**A second recorder and judge,** which are not part of the project, made 21 runs on `1839575c`, 3 on `9aa7d5d1` and 21 on `2138b4a1`. They add sources, `explain`, imports,
writes that race with drops, and failing writes, renames and opens. Nine also ran the Python client, the commands and all four connectors under the faults.
One record was rejected, because that judge took a write with an empty body for a change of the graph. With that rule corrected, the same record passes.

**Forced recoveries from a log that is older than the checkpoints** were checked by a third program, also outside the project. It forces three to five in a run, on 3 to 16 nodes at the start, under
claims, moves, creations, drops, adds and drains, and names workers as lost too. Each graph must go on from a start of its own history, with that start's claims,
and all later answers must follow from it. It and probes by hand found two broken promises in `1839575c`:

| what was broken | since |
|---|---|
| K3: a graph went back to the surviving log, although workers had a later, whole checkpoint | [mended](bugs/recovery-ignores-later-checkpoints.md) |
| A13, O1: a source's position stayed behind its graph, so records were applied twice, and one ended a claim | [mended](bugs/adoption-leaves-sources-behind.md), at the third try. After the first it still came in 1 of 28 recoveries on `ea2a7534`, and after the second in none on `2138b4a1` |

On `2138b4a1` all eight runs passed. They had 28 recoveries, in which graphs went on from a later checkpoint at least 189 times and 20 workers were named as lost.

**At full size,** on `79b4cea6` and one machine of 32 shared cores, with the nodes' folders in memory. Each was run once, with `beside`:

    roundhouse bench dense --edges 50M --hub both --storm-every 8s --rate 200k --duration 50s --settle 3s --quality-samples 1 \
        --fault kill,pause,wipe --victim worker,leader --fault-every 7s --followers 2 --seed 81      # on 160 nodes of 64 MiB

The benchmark found all 67 results correct, and the judge no rule broken. The highest peak was 46.4 MiB. Under six faults, freshness was 2.3 s at the median and
8.5 s at worst, and the two results of the stream that were solved exactly had 0.90 and 0.91 of the maximum. `wide` with its hub **did not fit 300 nodes**:
it got 507 at 47.8 million edges, with a peak of 57.3 MiB, and so met no fault and was not judged. That follows from the grid: 300 nodes give the matching 11×11 cells, and the hub's 5 million edges lie
in eleven of them, which are full while the others are not. We reckoned that 312 nodes would do, and were wrong: 360 do not.

### Seed 85

`full --nodes 1 --seed 8565 -- --memory 24MiB` failed on `1839575c`, with "the cluster stayed full". Its record shows 20,000 inserts saved 0.7 s after 20,000 deletes.
They were the ones that had been refused, and were in doubt because the client had hung up on one attempt. So the producer sent them again first, and the story
then asked for room for 20,000 more, which no delete had made. It now counts a write that was in doubt, if its receipt is later than that of a first delete.
As before, one write of that size has to be saved once deletes have begun.

### Seeds 81 and 83

Someone who had written none of the engine made these runs, all of release builds. They had eight cores, with one to six runs at a time.
**None showed a lost update, a wrong result, or a claim that was granted, kept or refused wrongly.**

| commit | runs | passed |
|---|---|---|
| `47e8b2a` | the whole of `campaign --seed 81`, which then had 98 runs | **95** |
| `47e8b2a` | the four newest stories: `stragglers`, `failed-syncs`, `full-disks` and `power-cuts` | 12 of 12 |
| `3d188f30`, `79b4cea6` | some that bear on the mends, and the three that had failed, with their own seeds | 16 of 16 |
| `10d8e5c3` | 86 of the 108 runs of `campaign --seed 83`, beside CI: all but 14 on 16 nodes or more, and eight long ones | **86** |

| run that failed on `47e8b2a` | what was broken | since |
|---|---|---|
| `chaos --nodes 3 --seconds 60 --seed 8106 -- --twins on --round-delay 150ms` | P8: a graph of one cell did not catch up under load | [mended](bugs/lone-cell-never-catches-up.md) |
| `chaos --nodes 16 --seconds 40 --worlds 800000 --seed 8143 -- --checkpoint-every 1MiB` | P8's 90 s, waiting for betweenness. A build took some of its cores for a few seconds | [mended](bugs/betweenness-slow-to-catch-up.md): it heals in 21 s |
| `repeat --nodes 16 --seconds 16 --worlds 800000 --seed 8138 -- --checkpoint-every 1MiB` | the same, with the eight cores to itself | mended with it |

On `47e8b2a` most of the crowd's requests got 403 for their `Host`, so `crowd` and `cornered` proved less there. They passed again on `3d188f30`, which serves them.
`power-cuts` fails on a program whose syncs do nothing, and the plain races of `stragglers` fail on `c43bc34`. The 110 runs on `47e8b2a` had:

| saved writes | reads | claims | steps of the nemesis | changes of grid |
|--:|--:|--:|--:|--:|
| 1,661,790 | 1,013,717 | 79,083 | 4,913 | 136 |

**A second recorder and judge,** which are not part of the project, made 42 runs on the same commits. They add sources, `explain`, imports, writes that race with
drops, and failing writes, renames and opens. Some also ran the Python client, the commands and all four connectors under the faults, with and without keys.
One run failed: [`release` left a killed command's claim in force](bugs/release-behind-a-killed-claim.md). Probes by hand found that
[`/healthz` failed on a node that took over work](bugs/healthz-fails-on-takeover.md), and that a loss of power could undo `force-recovery`'s change to its file.
All three are mended, and were tried again.

### Seed 71

Someone who had written none of the engine ran `campaign --seed 71` run by run while the known bugs were being mended, so on three commits:
`6ca32ba`, `cf6e796` and `d99f892`. All but two runs used a release build. Three to six ran at a time, on a machine with up to eight times
more work than cores. **80 of the 84 older runs passed.** None showed a lost update, a wrong result, or a claim that was granted, kept or refused wrongly.

| run that failed | what was broken | since |
|---|---|---|
| `full --nodes 3 --seed 7167 -- --twins on` | it was full at about 421,000 edges | [mended](bugs/twins-full-early.md): seed 1667 failed alike, and passes on `462ebc6` |
| `chaos --nodes 16 --seconds 40 --worlds 800000 --seed 7143 -- --checkpoint-every 1MiB` | P8's 90 s, waiting for betweenness before any fault | not run on a quiet machine |
| `repeat --nodes 16 --seconds 16 --worlds 800000 --seed 7138 -- --checkpoint-every 1MiB` | the same, in its fourth batch | not run on a quiet machine |
| `full-of-routes --nodes 3 --seed 7133` | P8's 90 s: inserts got 429 while jobs of betweenness took about a minute each | [mended](bugs/nearly-full-routes-429.md), and passed once under a like load |

The 13 newest stories, from `new-hub` on, each make the requests or faults behind one known bug. Each fails on `c43bc34`, and has passed on `cf6e796` or later,
except that `hubs-meet` was run only on `6ca32ba`, where it passed. `hubs-meet`, `two-moves` and `failed-reads` rest on luck, so they may miss their bugs.

A last pass of 7 runs on `1ec8a00` and 16 on `462ebc6` broke no rule. It had three of the four runs that failed in the campaign before. The fourth, with
seed 1643, was run besides, and still failed: the cluster was not healthy within P8's 90 s. It has [since been mended](bugs/betweenness-slow-to-catch-up.md). Until then, the whole campaign had not been run on any one commit.

The figures are of 122 runs: those 84, the last pass, and some more of the new stories and of the earlier failures.

| saved writes | reads | claims | steps of the nemesis | changes of grid |
|--:|--:|--:|--:|--:|
| 1,583,930 | 959,603 | 73,847 | 5,126 | 161 |

A second recorder and judge, which are not part of the project, made 37 runs on the same commits, with sources, `explain`, imports, writes that race with
drops, and backups of named graphs. Its one finding was a single `/healthz` that was not 200, four seconds after the last fault, on a cluster that said `healthy`.

### Seed 16

The runs of `campaign --seed 16`, partitions included, by someone who had not read the engine: **80 of 84 passed.** None showed a lost
update, a wrong result, or a claim that was granted, kept or refused wrongly. The first 22 ran on `55e1f54`, and the rest on `7897e9d`,
which has one more change to the matching. They used the dev profile, up to nine at a time on 8 cores of a busy machine.

| saved writes | reads | claims | reads of edges | steps of the nemesis | changes of grid | exact optima | highest `VmHWM` at 64 MiB |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 1,457,395 | 618,388 | 40,870 | 25,650 | 3,929 | 58 | 31,229 | 55.7 MiB |

**These four failed.** The one with [twins](bugs/twins-full-early.md) and the two with [small caps](bugs/smallest-nodes-pass-cap.md) have since been mended, and pass.

| run | what was broken |
|---|---|
| `full --nodes 3 --seed 1667 -- --twins on` | It was full at 421,641 edges, and not 500,000. The matching's records have grown |
| `chaos --nodes 16 --seconds 40 --worlds 800000 --seed 1643 -- --checkpoint-every 1MiB` | P8's 90 s, waiting for betweenness. Its disks, started again, published everything; the last job took 117 s of CPU |
| `full --nodes 1 --seed 1665 -- --memory 24MiB` | P7, with the dev profile's larger program: 26.6 MiB. A release build of `a8b9cbf` passed, at 21.5 MiB |
| `cornered --nodes 3 --seconds 10 --seed 1666 -- --memory 32MiB` | The same: 33.4 MiB, and 29.6 MiB with that release build |

No claim in these runs got `contended`, or `not_held` as its first outcome, so those two rules rest almost wholly on doctored records.
The checker has not met a loss of power on separate machines since `e3eef4a`, before weights, claims, named graphs, growth and zones.

The runs were those of the
campaign, started one by one so that the four with `--worlds` had two lanes of their own and a higher priority. None was repeated on the same program.

The run that missed P8's limit had missed it under seed 9612 too. To tell slow from stuck, its disks were started again on the same 8 busy cores.
The cluster published two results of betweenness, with 243 s of CPU in all and 117 s for the second, and was then healthy. So it is slow, and
90 s cannot be met with much under three cores of its own. On `e3eef4a` this story waited 8.8 s on 32 quiet cores; its CPU was not measured then,
so whether it has become dearer is open.

### When weights, claims, named graphs, growth and zones were new

The rules for them were written from the contract and the documents by someone who had not read the engine. Single runs with seeds
from 9101 up, on commits from `0b90af0` on, used the dev profile on a machine whose load was between 35 and 210. None showed a lost
update, a wrong result or a claim that was granted, kept or refused wrongly. They found this:

| run | what was wrong | mend |
|---|---|---|
| `grow --nodes 3 --seconds 40 --loads 60000 --spread-from 1000000 --seed 9203` | `up --memory` refused 48 and even 64 MiB for 11 nodes, whose graphs had fitted three such nodes. They had spread while the cap was 192 MiB | `7ab80a9` tries smaller grids |
| `full --nodes 1 --seed 9215 -- --memory 24MiB`, `cornered --nodes 3 --seconds 10 --seed 9214 -- --memory 32MiB` | P7: `VmHWM` of 25,872 and 33,744 KiB with a release binary, and 29,220 and 37,412 with the dev profile's larger one | `2b2d780` keeps more back on a small node |
| `chaos --nodes 3 --seconds 80 --loads 90 --seed 9406 --followers --arrow -- --checkpoint-every 256KiB` | a gateway that was cut off gave a valid plain read 400, by the definition of the dropped graph that had had the name | `14468a4` asks the leader first |
| `full --nodes 3 --seed 9415 -- --twins on` | full at 426,253 edges, where the checker asks 500,000 of any three nodes | **none.** The new matching's records are larger. The limit stands, and this run fails |
| `chaos --nodes 16 --seconds 40 --worlds 800000 --seed 9612 -- --checkpoint-every 1MiB` | P8's limit of 90 s: one result of betweenness took 130 s, on three cores that two more clusters shared | none |

The checker had two faults of its own. The first `full-of-graphs` hung up on a write, got 507 for its repeats, and so waited for room that only
its own next step would make; a story's own writes now wait for their answer. And the optima of graphs with 190,000 edges took minutes,
until the search preferred a free vertex among equals and fewer were taken of large graphs: the record of seed 9203 then took 3 s.

### Seed 15

On `e3eef4a` all 69 runs passed, and so did the four records made outside it.
The two runs that had missed P8's limit under seed 14 and beside it were each run once more, at normal priority, and waited 23
and 9 s at most. That agrees with their having been short of CPU. It mends nothing: on a machine as overloaded they may miss it
again.

On separate machines, seed 1572 showed what the rules let pass. With 800,000 routes on one-core workers, a job of betweenness
took 20 to 30 s, and a fault came about every 15 s. The job that began with the load was published 46 s after the last restart,
and 187 s after its write was saved. Meanwhile the matching went on, and between faults the status said `healthy` until that job
had taken 120 s.

All of the following is on commit `e3eef4a`, by someone who wrote neither the engine nor the checker. **No rule was broken, and nothing
was run twice.**

**On one machine:** `campaign --seed 15`, partitions included: **all 69 runs passed**, in 15 minutes. The machine had 32 cores,
and its load, with other work, was between 7 and 170.

| saved writes | reads | steps of the nemesis | batches followed | exact maxima | backups | highest `VmHWM` | longest wait for `healthy` | for a result |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 1,458,573 | 407,836 | 2,945 | 49,380 | 12,880 | 45 | 48.6 MiB | 6.1 s | 18.8 s |

**Two runs broke P8's limit of 90 s on earlier commits**, waiting for betweenness at a low priority on an overloaded machine.
Nothing was mended for them. Each was run once on this commit, at normal priority and a load under 20, and passed:

| run | earlier failures | longest wait for `healthy` | for betweenness |
|---|---|--:|--:|
| `great-batches --nodes 16 --seed 1460 --seconds 40 --storms 1000000 --worlds 400000 --arrow` | two | 23.4 s | 13.3 s |
| `chaos --nodes 16 --seed 1443 --seconds 40 --worlds 800000 -- --checkpoint-every 1MiB` | one, on `d9f4345` | under 0.1 s | 8.8 s |

**On separate machines:** 17 virtual machines of one core (3 log nodes, 3 gateways and 11 workers), each node in a cgroup of 64
MiB, with a checkpoint for each MiB of log. Another ran `record --seconds 170 --followers --arrow`. In both records the log's
leader, single workers, a majority of the log and all machines lost power; nodes were paused; and the network was cut both ways,
one way and in part. The kernel killed no node, and none was found to have ended by itself.

| seed | graphs | back with an empty disk | saved writes | of those, after doubt | highest `VmHWM` | `healthy` after the last restart |
|--:|---|---|--:|--:|--:|--:|
| 1571 | `--storms 600000` | a log node | 23,473 | 443 | 28.9 MiB | 3 s |
| 1572 | `--storms 400000 --worlds 800000` | a worker | 26,890 | 762 | 56.0 MiB | 46 s |

**A steady stream** of the first matching was judged by `beside` next to `bench dense --edges 2M --rate
25k`: on those machines under losses of power (seed 1573), and on 9 local nodes under 8 kills (seed 1574). Both passed.

**Slow, but within the promises.** Under seed 1572, where a job of betweenness takes 20 to 30 s, that measure published nothing
while the faults went on, and a write to `routes` waited 213 s. In `lasting-cuts` each measure stalled in one of nine cuts.

### Seed 14

The promises were listed afresh by someone who had read neither the engine nor the old list. That added five stories, Arrow, three settings
and the rules above. The machine was very busy, with a load of 60 to 220 on 32 cores. On `07006e5` 62 of 68 runs passed.

| run | what was seen | afterwards |
|---|---|---|
| `great-batches` on 1, 3, 5, 9 and 16 nodes | **Manual batches broken**, in all five. An open batch gave 507 early, and the same write was taken after the close | On `b9e9691` four passed |
| `great-batches --nodes 16 --seed 1459`, on `b9e9691` | **Manual batches broken.** The room of 200,000 deleted vertices came back only two closes after they were published | Passed on `d9f4345`, after `e9df1e6` |
| `full --nodes 3 --seed 1467 -- --twins on` | **P7 broken:** full at 366,000 edges | 506,000 on `b9e9691` |
| `lasting-cuts` | No breach, but betweenness stalled in three of nine cuts, and the matching in one | On `d9f4345`, neither in any of the nine |

On `d9f4345` 68 of 69 passed, in 20 minutes with five at a time.
`chaos --nodes 16 --seed 1443 --seconds 40 --worlds 800000 -- --checkpoint-every 1MiB`, which had passed before, waited more than
90 s for betweenness, at a low priority and under a load of about 160. Its kept cluster then needed 14 s, with 7 to 11 s of CPU on
each worker. Outside the campaign, `great-batches --nodes 16 --seed 1460` twice waited as long. It too was slow and not stuck:
started again at normal priority, the kept clusters published that batch in 17 and 23 s. Jobs on half a million routes that do not
contract are the nearest that any story comes to P8's limit. By hand, `up` and `down` did their work and then aborted if their
output could not be written (mended in `43640de`).

Rest, long queues of manual batches, odd surroundings, Arrow, `--batch-pause`, `--epsilon` and `--memory` broke no rule.

### Seeds 12 and 13

Commit `9158412`, `campaign --seed 13`, partitions included, on a busy machine with 32 cores: **all 50 runs passed**, in 13 minutes.
So did those of seed 12 on `401cee6`, one mend earlier. Neither was run twice.

| seed | saved writes | reads | steps of the nemesis | writes left in doubt | exact maxima | highest `VmHWM` | longest wait for `healthy` |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 13 | 330,570 | 296,660 | 2,560 | 216 | 10,351 | 46.1 MiB | 8.3 s |
| 12 | 385,054 | 305,572 | 2,495 | 187 | 10,232 | 45.3 MiB | 12.4 s |

| seed | batches followed | resumptions | snapshots | requests without the right token | backups judged | backups killed or failed | lost batches denied |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 13 | 36,951 | 1,059 | 186 | 2,223 | 34 | 6 | 129 |
| 12 | 38,912 | 939 | 181 | 2,137 | 33 | 13 | 117 |

A wait for `healthy` is timed from 2 s after the step before it. The longest wait for a new write to be saved and published, where
a story timed it, was 10.1 s. `throng` reached the cap on producers under seed 12 only.

Two things broke no rule, but are slow. Under seed 12 a matching took 16 rounds in `full --nodes 3 -- --manual-batches`; in every
other run the most was 9. And `full-of-routes` takes 100 to 135 s, where the other `full` stories take about 20 s.

One case outside the campaign failed: `full --nodes 3 --seed 1022 --followers -- --twins on` is full at 365,000 edges, where the
rule of P7 asks for 500,000, as each twin holds the whole graph. Twins are off by default below eight nodes, and the contract
itself names no capacity.

Someone who wrote none of them read every test and rule that changed between `499b04a` and `f6cda3f`. No rule of the checker and
no test's faults were loosened. Two things ask for less: property tests draw from one seed, and the test of bounded disks writes
twice its bound, not three times ([the verdicts](#the-tests-that-changed-after-499b04a)).

### On separate machines, on 401cee6 and 9158412

18 one-core virtual machines ran a node each, with the default roles, in a cgroup of 64 MiB. Another ran `record --followers` for
150 to 170 s. A loss of power drops what was not synced. All but seed 1263 had a checkpoint for each MiB of log. **No record broke
a rule, the kernel killed no node, and none ended by itself.**

| commit | seed | graphs | faults | saved writes | of those, after doubt | highest `VmHWM` |
|---|--:|---|---|--:|--:|--:|
| `9158412` | 1361 | `--storms 600000` | round trips of 80 ms, to the very end; all machines lose power 5 times; 15 times a worker is killed, paused or loses power | 4,655 | 263 | 22.1 MiB |
| `9158412` | 1362 | `--storms 400000 --worlds 800000` | round trips of 60 ms and 0.5% loss, to the very end; 3 losses of power (all, the log, a worker); 2 wiped disks; 2 partitions, 1 one-way; kills and a pause | 5,464 | 331 | 51.9 MiB |
| `401cee6` | 1261 | `--storms 600000` | 5 losses of power, 3 of all machines; 3 wiped and 2 old disks; 3 partitions, 1 one-way; 24 s of delay and 3% loss; kills and pauses | 25,665 | 244 | 23.8 MiB |
| `401cee6` | 1262 | `--storms 600000 --worlds 800000` | 7 losses of power, 2 of all machines; 7 partitions, 2 one-way; 5 times a node's packets are late, lost, doubled and out of order; a kill and pauses | 31,395 | 232 | 49.0 MiB |
| `401cee6` | 1263 | `--storms 200000` | the log's disks held to 300 operations a second; 24 losses of power, 6 of all machines and 9 of the whole log | 7,759 | 414 | 22.8 MiB |

### Checked once, outside the campaign

These two used scripts that are not in the repository. Both passed on `401cee6` and on `9158412`.

- **Faults at [rest](../docs/glossary.md).** 17 nodes were left idle for 9 s or more, by when the workers woke at most about half
  as often. Then a worker, the log's leader or two log nodes were killed or paused, or one node lost its disk: 33 faults in three
  runs, one of them without twins. The last `healthy` that did not know of a fault was asked for 1.1 s after it; the contract
  allows 2 s. Five seconds after the fault, wherever a quorum was left, a lone update was saved and published with the right
  digest within 0.7 s. So was one after each return. The run without twins was started twice, with one seed: the script itself
  first crashed, after five faults that had passed.
- **A whole manual batch of routes.** Empty clusters of 1, 3 and 5 nodes took 200,000 inserts in one open batch (routes that share
  no vertex, random routes, or half into each graph), kept them through a kill of all nodes, and published the right digests.

### Seeds 5 to 11

On `92db39b`, `campaign --seed 10` passed 49 of its 50 runs. In `full --nodes 5 --seed 1022 --followers -- --twins on` the cluster
was full at 485,000 edges that share no vertex. Nothing was lost or wrong. Since `0be860e`, twelve runs of twelve hold over
600,000 (`journal/room.md`). `9dab84c` passed all 50 runs of seed 11.

On `60a434a`, `campaign --seed 10` passed 46 of its 50 runs.

| run | what was seen | mended in | the same run afterwards |
|---|---|---|---|
| all three with `--keys` | **Access broken.** Gateways shook hands in TLS 1.2, and so did the nodes' own ports | `392dd26` | passed |
| `repeat --nodes 16 --seed 1038 --seconds 16 --worlds 800000 -- --checkpoint-every 1MiB` | **Manual batches broken.** An open batch of 1,551 updates gave 507 to a small write to `compat`, which had 6,000 edges. It depends on timing: seed 1138 passed before the mend | `858f1db`, `92db39b` | passed |

`0ece56c` passed all 44 runs of seed 9, and also `one-out --nodes 48 --seed 950` and
`chaos --nodes 48 --seed 951 --seconds 70 -- --checkpoint-every 1MiB`.

On `20d8b6a`, `campaign --seed 8` passed 35 of its 36 runs, and six of the eight runs that were then added passed.

| run | what was seen | mended in | the same run on `0ece56c` |
|---|---|---|---|
| `full-of-routes --nodes 3 --seed 833` | **P8 broken**, with no fault. A write of 20,000 inserts got 429 for 90 s, and never 200 or 507, while small writes were saved | `6554a72` | passed |
| `chaos --nodes 16 --seed 843 --seconds 40 --worlds 800000 -- --checkpoint-every 1MiB` | **P8 broken.** With only 6,000 edges in `compat`, two writes to it that were in doubt got 507 for over 100 s | `7126558` | passed |

The third failure, `chaos --nodes 36 --seed 840 --seconds 50 --storms 400000 -- --twins off --round-delay 30ms`, said nothing
about the engine. The shell that had started the checker in the background ended, and its SIGHUP killed the seven nodes that were
paused just then. The judge reported that as P8 and P5. Run once more, in the foreground and on `07b4bfc`, it passed. **So do not
let the checker's shell end before it does.**

`122f0e5` passed all 36 runs of seed 7, and `264af79` those of seed 6. `d580dd8` passed seed 5, and also
`old-disk --nodes 64 --seconds 40 --seed 140` and `frenzy --nodes 64 --seconds 36 --seed 141`, both with
`-- --checkpoint-every 1MiB`. Those two have not been repeated since.

### The first, and a wrong guess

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

These are the changes to the tests of the simulation, the two measures and the binary that asked for less than before. Most old
forms were run again on the new code. The simulation's checkers, faults and seeds are as they were, and its limit on a storm's
rounds went from 13 to 10.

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

### The tests that changed before 0.4.0

| change | verdict |
|---|---|
| `a_download_goes_on_across_two_moves` adds one more worker (70d0e977) | As strict. It still waits for both moves |
| `workers_that_outlive_every_disk_…` wipes the standby too (70f03074) | As strict. That is a disk of the log |
| `the_oldest_dropped_graphs_go_early_…` runs in format 17 (623df973) | As strict. The program runs no other |
| `restore_behind_a_nodes_back` waits for the note of the era (a1cd3142) | As strict for its tests, which remove files by hand. None has a stop in the moment before a worker writes that note |
| `a_split_is_taken_back_…` searches for a seed (a1cd3142) | **It showed nothing.** The second replica went instead of the split, and the test passed without the rule that it defends. It now has one replica, and fails without that rule |
| `a_long_job_that_moves_is_not_stuck` was deleted (31ee5ffe) | What it asked about is gone, but it was the only job longer than a standstill. `a_job_of_hundreds_of_exchanges_…` has that job again |

## By hand

The contract was also read line by line against real clusters of 1, 3 to 8 and 12 nodes, with raw sockets and Python's `urllib`,
`requests` and `aiohttp`. Odd but legal HTTP, extreme ids and every query were answered as written. Under `--round-delay 300ms` on
3, 5 and 12 nodes, a result took as many delays as its `rounds`, to within 0.2 of one. Two things were wrong, and each now has a
test:

- `up` on a *copy* of a running cluster's folder reported success. The original's nodes had answered its health checks, and would
  have taken its updates. It now refuses.
- On one node, betweenness counted the six letters that its only cell wrote to itself as `rounds`.

## The promises' letters

Until 0.4.0 a second list, `docs/promises.md`, gave each promise a letter and a number, such as A5. It stated many of them more strongly than the contract did, so the two were joined.
Commit 51c8e1e4 has the last such list, and 2dc19942 the judge's rules in prose. Older notes use the letters, which now fall under [these promises](../docs/contract.md#promises):

| letter | now | letter | now |
|---|---|---|---|
| A | P1, P16 | H | P8, P12 |
| B | P2, P3, P5, P6 | I, J | P13 |
| C | P4, P10, P11 | K | P14 |
| D | P9 | L | P16 |
| E, F, T | the contract's sections on them | M, N, O | P17 |
| G | P7, P13 | Q, U | P18, P15 |

## What the campaign does not check

| of | not checked |
|---|---|
| Promises | P18; P17, except subscriptions to a whole graph; which results must be exact by P11; P12's times, overload and failing jobs; spare room and quotas; the archive, the quarantine and undoing a drop; old releases' folders; limited and revoked tokens |
| HTTP | `rounds`, explanations, bookmarks, unknown parameters, decimals' rounding, margins, what-ifs, other measures, and what happens at a gateway's caps |
| Faults | clocks that jump, torn writes, a missing sync of a folder, two disks lost at once, and faults during an operator's command |
| Scale | over 36 nodes or 3 million edges, five log nodes, and a peak of memory that `VmHWM` misses |
| Speed | healing in under 90 s, and nearness to the best beyond P4. `roundhouse bench` measures these |
| Exact answers | the optimum of every batch of a long run, most scores of over 12,000 vertices, and the probability of `error_bound` |
| Named graphs | their subscriptions, Arrow and backups, over a few hundred claims at a time, and deadlines on text ids |
| Operating | `warnings`, bounded disk use, TLS between nodes, S3, and the units and alerts |
