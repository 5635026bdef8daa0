# Room: refusing an insert before it is acknowledged

> Area: memory and growth. Status: current, with older figures. Summary: refusing an insert before it is acknowledged, and how much fits

An acknowledged insert can never be taken back. If it made a cell outgrow its node, it would kill the cell, then its twin, and
then every replay. So the log decides, in `crates/log/cluster-state/src/memory/room.rs`. The options were weighed on paper; the figures at the end
are measured.

| option | why not |
|---|---|
| Refuse when a worker reports that it is nearly full | The report is a job late, and one job can carry 262,144 updates for each diagonal. |
| Count edges | A lone edge costs over four times what an edge of a dense graph does (below), so one cap is unsafe or wasteful. |
| **Reserve each request's worst case, and settle when its job is published** | Chosen. The measure prices a request, and reports what its cells really need with each result. |

A request that is kept out only by reservations in flight gets 429, since most of them are about to be handed back. It gets 507 if
the settled need leaves no room. Deletes reserve nothing. Under manual batches there may be no job to wait for, and
[that has its own entry](open-batch.md).

## What the first rule missed

"A cell needs its last report plus its reservations" is true of the copy that is furthest on. It misses three cases.

- **A replay is in the past.** Let the matching shrink and betweenness grow into the freed room. A node that restarts from the
  stable checkpoint then holds the old, large matching cell beside the new, large betweenness cell. So a cell's claim is never
  less than its peak since the stable checkpoint. A cell may regrow into its own peak at once; an insert that waits for another
  cell's makes the leader start a checkpoint.
- **A node that was cut off goes on running a cell that was moved away,** and that cell goes on growing. Its seat counts until the
  node's pulse shows that it has seen the move.
- **A stand-in halves the capacity.** With two cells on one of three nodes, a graph that fitted a moment ago does not. For a minute
  after such a move the answer is 429, because the lost node is probably restarting. After that it is an honest 507.

Reports give one figure for all of a measure's cells, the largest. That wastes little while edges are spread by hash, and keeps an
outcome small on a grid of 441 cells.

That figure also broke the rule, as the simulation found once it filled clusters. One cell's report counts for all, and could land
on top of another cell's reservations, giving a node claims of 1.0007 times its room. No cell really grew that much, but the
ledger could no longer prove it. A job is now charged to every cell at its largest cell's price.

## Growth that nobody reserved

A matching cell's working memory grows by 160 bytes for each edge of the whole graph until it reaches its cap, at about 25,000
edges. That growth showed up in the *next* report, and `reserve` had not charged for it, so on a node crowded with stand-ins the
claims could pass the room. Four simulation seeds in 20,000 showed it, by up to 2%.

| option | why not |
|---|---|
| `reserve` charges 160 bytes an insert to every cell | It knows nothing of the graph, so it would never stop: 32 MB for a batch of 200,000. |
| An empty cell claims its full working memory | Betweenness would lose about 4 MB on each of three shared nodes, which a city's roads need. |
| Working memory grows only by what was reserved | Small graphs would get smaller samples, and so other results and more rounds. |
| **An outcome states its `Ramp`, and the ledger adds that to the reservations** | Chosen, on paper. It changes no result, and costs an empty or a large graph nothing. |

Since the ledger sets the ramp aside before the job, the job itself may use it too (c74176c). That replaced a second charge, of 24
bytes an insert to every cell for ever, which had given a first batch on three nodes only half its working memory.

## A large request must not starve

We assumed that reservations in flight are soon handed back, and so that a 429 ends. They are, but others take their place. The
checker (`roundhouse-check run full-of-routes --nodes 3 --seed 833`) got 429 for 20,000 inserts for 90 s, with no fault: they
fitted the settled need, so there was no 507, and 45 small writes a second always had some of the rest reserved. The options were
weighed on paper.

| option | why not |
|---|---|
| 507 after a few jobs | It would call a cluster full that is only busy, and a loader gives up on 507. |
| Stop all inserts until the request is in | The matching would stand still for a whole job of betweenness. |
| The leader holds others back, outside the log | It judges by what is committed, so a burst can pass together and take the room again, each time. |
| **The log names the request that has waited longest, and others leave room for it** | Chosen (`crates/log/cluster-state/src/admission/precedence.rs`). |

A request gets precedence once it has been refused for 2 s, and loses it when it is applied or has not been sent for 5 s. So a
writer that pauses for longer between tries has no place kept. The measures on a node share equally what it would leave, and it
has its place in the open batch too. The same run then passed, and went on to 520,000 edges.

## Optional memory filled the cluster

With 800,000 edges of `routes` and 6,000 of `compat`, sixteen nodes were 98 to 100% full, and refused 5,000 inserts into `compat`
for good (`roundhouse-check run chaos --nodes 16 --seed 843 --seconds 40 --worlds 800000 -- --checkpoint-every 1MiB`). We
suspected cells that faults had moved together, but the fullness was 0.99 before the first fault. Twelve cells of betweenness take
48 bytes an edge for comfort, which is optional, and stopped only 6 MiB short of the node. The matching's working memory alone
grows to 8 MiB. The 6 had been chosen for three nodes, where it is 4.3.

Comfort on a shared node now leaves one and a half times the matching's full working memory, and that run passes. It ends at about
33 MiB in place of 39 from sixteen nodes up, at 12 in place of 18 on four to fifteen, and at 17 in place of 18 on three. Nodes of
their own are as before. A road network that only just contracted in the old room no longer will; those that we tried still do,
with the same first bound (the study's `--shared-mib`, one run each):

| `roads` | cells | MiB | rounds, cold | rounds, warm |
|---|--:|--:|--:|--:|
| 3,000,000 vertices | 20 | 39 → 33 | 35 → 39 | 12 → 12 |
| 250,000 | 8 | 18 → 12 | 24 → 28 | 12 → 12 |
| 150,000 | 4 | 18 → 12 | 23 → 24 | 12 → 12 |

In the failed run betweenness also published nothing for 62 s. That fits repeated replay: a job took 11 to 15 s, its cells have no
twins, catching up took 9 to 12 s each of three times, and twice the next fault hit a worker within 3 s of that. We did not change
it.

## A manual job's reservation was held for good

The checker's `repeat` on sixteen nodes (`--seed 1038 --seconds 16 --worlds 800000 -- --checkpoint-every 1MiB`) got 507 for 236
updates of `compat`, with 6,000 edges there. We suspected a recent change to the room of betweenness, but the disks showed a race
as old as the rule. By the formulas, a job of 200,000 routes reserves 9.6 MB in a cell that is already at its 33, and that stays
its *past* until a checkpoint. This job had none, because the client closed it 0.4 s after the result before, whose checkpoint was
still pending. Under manual batches nothing but the next close can order one.

| option | why not |
|---|---|
| **A measure reports its true peak** | The real cure, as most of that reservation is never used. Betweenness does (858f1db). The matching did not, and could hold room in the same way. |
| A new checkpoint replaces a pending one | A client that closes often would never get a stable one. |
| **A manual job that reserved more than is left ends in a checkpoint, and its close waits for the one before** | Added for that. Others' inserts then get 429 until it is stable. The run passed with this alone. |

The close waited for up to 8 s, and then went ahead, so the 507 could still come. [A late checkpoint](open-batch.md#the-past) has
replaced it.

## Five nodes with twins were full too early

The checker's `full --nodes 5 --seed 1022 --followers -- --twins on` asks for 500,000 edges that share no vertex, and got 507 at
485,000 in three runs of six. We suspected that recent work on storms or on the gateway had taken the room. It had not: the
charges were unchanged, and 499b04a fails in the same way. The margin had always been under one write of 20,000.

Two cells hold that graph, at 32.5 bytes an edge each. Their working memory was a sixth of the *largest* worker's room, 8 MiB. But
some copy is always on a node with the log and a gateway, which has 24 MiB for its cells, and that node decides when the cluster
is full. The first two options were weighed on paper.

| option | why not |
|---|---|
| Take it from the shares of the log or the gateway | They are bounds for a busy node, and a calm run cannot show them to be too large. |
| Always size working memory by the smallest worker | Storms on 8 to 15 nodes would lose nearly half of theirs, where the graph is spread thinly enough already. |
| **Do so on grids of up to three cells** | Chosen: 4.5 MiB, as on three nodes. It changes only four to seven workers with twins, and no default. Betweenness gets none of the gain. |

| `full`, with twins | runs | edges at the end | peak resident, MiB | most rounds |
|---|--:|--:|--:|--:|
| 5 nodes, 499b04a | 3 | 505,000, 505,000, 486,000 (failed) | 38 to 40 | 8 |
| 5 nodes, now | 6 | 606,000 in each | 42 to 44 | 9 |
| the same, with the ceiling on the claims of betweenness | 6 | 601,000 to 602,000 | 42 to 43 | |
| 4 nodes, now | 1 | 562,000 | 39 | 8 |
| 3 nodes, now | 1 | 365,000 (failed) | 38 | 1 |

The machine was busy. Three nodes with twins have a single cell, whose copies each hold the whole graph at 52 bytes an edge. Half
a million would take 25 MiB with no working memory at all, so that case stayed short
[until the room grew](#a-small-clusters-log-had-too-much). We did not measure what the smaller working memory costs a storm on
these grids.

## How much fits

Requests of 20,000 inserts with random 64-bit ids, until the first 507, at 64 MiB and commit 1fc39ec. One run each; none met a 429.

| nodes | edges that share no vertex | peak resident, MiB | edges among 200,000 vertices a side | peak resident, MiB |
|--:|--:|--:|--:|--:|
| 1 | 360,000 | 34 | | |
| 3 | 900,000 | 36 | 4,020,000 | 35 |
| 16 (six cells, twice) | 2,520,000 | 42 | 16,480,000 | 36 |

A full node is over 20 MiB short of its cap. Much of that is meant: it is working memory for a storm, and the shares of a busy
gateway and log. Some of it has [since been handed out](#a-small-clusters-log-had-too-much).

## The process's own share

The budget first gave the process 8 MiB. An empty worker takes 8.0, and a node with the log and a gateway 11.8, nearly all of it
pages of the program's own file: Linux maps those around each one that runs. We expected link-time optimisation to cure that. It
took the file's code from 19 to 16 MB, and left the resident part within 0.7 MiB of where it was. So the budget now says 9 and 12
(b841ebf), and a view, whose buffers were halved, gets 1 in place of 2.

At 68bf3ca one, three and sixteen nodes hold 360,000, 820,000 and 2,540,000 edges that share no vertex, and peak at 39, 40 and 50 MiB.

## Full, with no edges

The contract test of a full cluster once got 507 for an insert after *all* edges had been deleted and that result was published.
Cells forget vertices and close the gaps over the next few jobs, and the deletes had come in so few batches that none of that had
happened yet. With `--batch-pause 1s` it lasted two seconds. Now the answer is 429 while the last request had no inserts and the
cells say that they have work left.

## A manual batch of 200,000 routes did not fit

An empty cluster refused a manual batch of `routes` after 100,000 inserts on one node and 160,000 on three, where the contract says 200,000.

**Three nodes** paid 133 bytes an insert on each cell for comfort, and went on paying after comfort had ended. Waves need 70. The
options were weighed on paper.

| option | why not |
|---|---|
| Charge the need, and let the ramp carry comfort | The ramp comes on top of the charge, so both are paid. And it would be so steep that one request claimed most of comfort. |
| **Keep the price, and put a ceiling on the claim** | Chosen. No claim grows, so no load gets slower. Cells on their own nodes have no ceiling, and are as before. |

The ceiling is the larger of the need, and all of comfort plus 32 bytes an insert: inserts are stored before a job can drop its
regions. With manual batches, comfort also leaves the matching its part of a whole batch, and so ends at about 15 MiB in place of
17 on three nodes.

**One node** really needed 208 bytes for an edge with two vertices of its own, which is 40 MiB of a room of 24. Two things closed
that gap. Only a graph in pieces has more vertices than edges, and a source reaches one piece, so where a whole lane does not fit,
waves keep visits only for the vertices reached (`plain/waves/reached.rs`). That makes it 136 bytes, with the same scores. And a
lone node with manual batches halves the shares of its connections, log and relays, as it has no peers. Its room is then 33 MiB.
That special case has since become the rule below.

Peak resident MiB at 64, with random ids that share no vertex, all requests sent at once, and 192,000 deletes and 12 reads of all
pairs during the job. One run each, in the test profile on a busy machine, and before the relays' share was halved. The last row
is from a path, a hub and a tree. After a restart no peak was higher.

| `routes` + `compat` | 1 node | 3 nodes | 4 nodes |
|---|--:|--:|--:|
| 200,000 + 0 | 44 | 42 | 31 |
| 185,000 + 15,000 | 43 | 41 | 36 |
| 100,000 + 100,000 | 40 | 32 | 29 |
| 60,000 + 140,000 | 39 | 32 | 31 |
| 200,000 in one piece | 36 to 41 | | |

## A small cluster's log had too much

Three nodes with twins were full at 365,000 edges that share no vertex, where the checker asks for 500,000. We first blamed the
layout, in which each of two nodes holds the whole graph. But two copies on three nodes put two thirds of it on each at best, and
a vertex has a record in more cells. The first two options are arithmetic.

| option | why not |
|---|---|
| Three cells, two on each node | 46 bytes an edge on a node in place of 52, and a second working memory: about 280,000 edges. |
| No twins on three nodes, whatever the flag says | They are how a small cluster rides out a crash. |
| **More room** | Chosen (67d6397). The checker's whole campaign had peaked at 46 MiB of 64. |

A node with the log and cells now gives its log 5 MiB in place of 10 and its connections 4 in place of 6, so two cells have 31 in
place of 24. That node is the first to be full on up to 15 nodes. A lone cell's working memory is a ninth of its room in place of
a sixth, and the lone node's special case for manual batches is gone. So that the comfort of betweenness does not take all of the
gain, it leaves the matching room for half a million lone edges, or half the node.

Thousands of edges until the first 507, and peak resident MiB, on the graphs of [open-batch.md](open-batch.md). One run each, on a
busy machine, at 59b03c1 → 67d6397.

| nodes | `lone` | `dense` | `world` | highest peak |
|--:|--:|--:|--:|--:|
| 1 | 360 → 520 | 1,520 → 2,320 | 180 → 240 | 39 → 46 |
| 3 | 820 → 1,100 | 5,060 → 6,900 | 580 → 760 | 43 → 47 |
| 5 | 840 → 1,220 | 5,820 → 8,740 | 800 → 1,060 | 37 → 43 |
| 9 | 820 → 1,200 | 5,620 → 8,540 | 1,920 → 2,480 | 40 → 45 |
| 16 | 2,560 → 2,560 | over 12,000 | | 48 → 46 |

With manual batches all are the same, but for 740 in place of 760, and peak at up to 48. With twins, the checker's `full` now ends
at 506,000 to 521,000 edges on three nodes and 801,000 on five, and `cornered` peaks at 49 to 50 MiB.

The smaller shares were our worry, so we pressed on all of them at once: 108,000 producers, a cluster full to the last thousand
edges, 1,800 stalled connections to each gateway, 48 writers of 1 MiB, a wiped log node's return, and then a storm. One, three and
five nodes peaked at 52.2, 52.3 and 51.7 MiB. Nor did writes get slower:

    roundhouse bench dense --nodes 3 --edges 3M --rate 1M --duration 8s --settle 1s --quality-samples 0

| three runs each, side by side on a busy machine | saved p99, ms | freshness p99, ms |
|---|---|---|
| before, with 16d1031's change | 49, 47, 35 | 203, 206, 185 |
| after, at 4bd09e4 | 52, 47, 38 | 214, 199, 192 |

## Small caps, after the program grew

With connectors and a new matching in it, the program's text grew from 20 to 26 MB, and an idle node's peak from 12.3 to 15.2 MiB. The outside
checker then found a full node of 24 MiB at 25.3, and one of 32 at 33.0. At 64 MiB the highest that it saw was 53.3, as the log, the gateway and
the network are never full at once. Charging every node 3 MiB more would cost a tenth of a small cluster's room for nothing. So only a node below
64 MiB keeps memory back, an eighth of what it lacks. Both runs pass with that.
