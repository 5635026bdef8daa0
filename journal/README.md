# The journal

One entry for each design decision: the problem, the options with their figures, the choice, and the wrong guesses.
[ARCHITECTURE.md](../ARCHITECTURE.md) says what was built, and these say why. [bugs/](bugs/README.md) has a note on each bug.

Start with [layout](layout.md), [own-rounds](own-rounds.md), [auction](auction.md), [room](room.md) and [recovery-rule](recovery-rule.md).

Each entry is a record of its time. Its figures are those of the commit that it names, and [BENCHMARKS.md](../BENCHMARKS.md) has the current ones. Many use [older names](#older-names).
In a table of options the chosen one is in bold, and one that lost after it was built names the commit that has it. "The starting design" is the plan that was
written before any code, and P1 to P18 are [the contract's promises](../docs/contract.md#promises).
Each entry begins with its area and its status, from which [index.py](index.py) writes the tables here and in `bugs/`.

## Today's design

A † marks a decision that still stands, but whose figures are from before the auction.

| structure | |
|---|---|
| [layout](layout.md) | pure cells, and one interface to the machine |
| [own-rounds](own-rounds.md) | why no existing runtime does the rounds, and why there is one way to recover |
| [between-nodes](between-nodes.md) | TCP, memory and processes |
| [graphs-and-layouts](graphs-and-layouts.md) | one state for a graph, which its layouts share during a move |
| [upgrades](upgrades.md) | old cells are converted in place, and the log records the format |
| [facts-and-timelines](facts-and-timelines.md) | saving facts apart from the method. Built in part |
| [old-methods](old-methods.md) | opening old folders without the old methods |
| [build](build.md) | a release build in under a minute and a half, and the order of CI |
| [eased-tests](eased-tests.md) | which eased tests got their cases back, and which did not |

| the matching | |
|---|---|
| [auction](auction.md) | a continuous auction in jobs of two exchanges, and what it cost to make it the default |
| [second-replica](second-replica.md) | a second replica on a few large nodes, in room that is left over |
| [archive](archive.md) | where batches end, keeping the log for a follower, and two followers without a lock |
| [freight](freight.md) | closures, demand, all scores and what-ifs |
| [exact-solver](exact-solver.md) | an exact method for a graph in one cell, and when a graph has it |
| [blocks](blocks.md) | the exact solver on a grid, for steady pairs at any size, and why it was given up |
| [filter](filter.md) | P10 in bounded memory, with a wide pass for when readers fall behind |
| [prices-that-prove](prices-that-prove.md) | how readers get the prices that prove a bound, though the auction has moved on |
| [one-method](one-method.md) | making the auction the only method: what failed, and where each old test went |
| [auction-first-exchange](auction-first-exchange.md) | getting a batch's first repairs into its own result |
| [auction-claims](auction-claims.md) | judging claims within a job's two exchanges |
| [auction-churn](auction-churn.md) | undoing fewer pairs, and what that costs in quality |
| [auction-ration](auction-ration.md) | limiting long searches, so that work follows the updates |
| [auction-effort](auction-effort.md) | shorter jobs and coarser steps on hard graphs, and what gathering a sample gains |
| [auction-scale](auction-scale.md) | price steps that follow how much weights differ |
| [auction-refinement](auction-refinement.md) | where the slack of the auction's bound lies, and proving 0.99 of a large graph for 0.96 |
| [costs](costs.md) | minimising costs, solving on a selection of the edges, and the switch cost |
| [matching-storage](matching-storage.md) † | how a cell holds its edges, and how many it holds |
| [claims-at-the-gateway](claims-at-the-gateway.md) † | where a claim's answer comes from, what waiting costs, and claims in backups |
| [claims-cost](claims-cost.md) | what 2,500 offers a second cost, and the calls that they share |
| [deadlines](deadlines.md) | a time for each batch, and claims, vertices and edges that run out |
| [clock-steps](clock-steps.md) | why a step forward of the clocks is held, and for how long |
| [ticks](ticks.md) | lists and groups of claims, `decline`, open edges, and why a load has no pair |
| [conditions](conditions.md) | how a renewal and `if_unclaimed` are judged at their place in the log, and how a read tells an offer from a booking |
| [scaling](scaling.md) | an auction with shrinking steps beside the exact solver's searches, and when each has its turn |
| [auction-short-jobs](auction-short-jobs.md) | skimming hubs, capping a large cell's effort, and work that a wide graph does not need |

| betweenness | |
|---|---|
| [betweenness-disk](betweenness-disk.md) | the disk as slow memory, so that no size of graph is a cliff; chosen ids |
| [betweenness-regions](betweenness-regions.md) | cutting regions without coordinates, and redoing few of them |
| [betweenness-sweeps](betweenness-sweeps.md) | searching the core of a road network mostly without a queue |
| [betweenness-hierarchy](betweenness-hierarchy.md) | a contraction hierarchy for the core and for demand, and each score's margin |
| [betweenness-small](betweenness-small.md) | small graphs in one exchange, or three |
| [betweenness-even-pairs](betweenness-even-pairs.md) | pairs that are spread evenly, and nearly the same in every job |
| [betweenness-revisions](betweenness-revisions.md) | searching again only the pairs that a small batch can have affected, and cheaper new draws |
| [betweenness-bound](betweenness-bound.md) | an error bound from the sample itself |
| [betweenness-routes](betweenness-routes.md) | directions, every vertex's score, the ranking of edges, and resting between jobs |

| the log and its batches | |
|---|---|
| [the-log](the-log.md) | openraft, on files of our own |
| [log-feed](log-feed.md) † | feeding the relays at 3M updates a second, and from far away |
| [batches](batches.md) † | when a batch closes, and when a writer is told to wait |
| [pace](pace.md) | a pause between batches that follows from their jobs |
| [intake](intake.md) | how much work may wait for a graph's cells, and who goes first |
| [open-batch](open-batch.md) † | a manual batch takes its 200,000 updates beside large graphs |
| [many-graphs](many-graphs.md) † | a catalogue in the log, whom a batch waits for, and what an idle graph costs |
| [carried-updates](carried-updates.md) | cutting the log past the updates that a long job still needs |

| memory and growth | |
|---|---|
| [room](room.md) † | refusing an insert before it is acknowledged, and how much fits |
| [spare-room](spare-room.md) | admitting only what can be served with one node away |
| [quotas](quotas.md) | keeping one graph from filling the cluster |
| [sizing](sizing.md) | what `roundhouse plan` counts, and how near it comes |
| [growth](growth.md) † | moving a graph to another grid while it runs, and knowing that it will fit |
| [growth-rules](growth-rules.md) | each threshold at which the leader moves a graph |
| [cores](cores.md) | several cells on a large node, and what that costs |
| [large-nodes](large-nodes.md) | real charges, bounded cells, and the pure function that chooses their grid |
| [narrow-grids](narrow-grids.md) | fewer cells than nodes, for a small graph with few updates |
| [short-moves](short-moves.md) | where the pause of a move went, the hurried import, and why the new grid does not run beside the old one |

| speed and scale | |
|---|---|
| [job-cost](job-cost.md) | what a job of the auction costs, against its floor, and what did not make it cheaper |
| [job-timeline](job-timeline.md) | where an update waits, replicas that take turns on shared cores, and a storm's early messages |
| [update-cost](update-cost.md) | what an update costs on large nodes, against the hardware's limit |
| [runtime-cost](runtime-cost.md) | what all but the matching costs in a stream and in a load, and where each target of speed stands |
| [cpu](cpu.md) † | where the CPU went, and what longer batches and huge pages save |
| [wake-ups](wake-ups.md) † | what a message costs, and sleeping through most of them |
| [rest](rest.md) | what an idle cluster still has to say |
| [quiet-clusters](quiet-clusters.md) | what 50 small writes a second cost, the floor, and three savings |
| [gateway-threads](gateway-threads.md) | lookups and small writes on further threads, and thousands of subscribers |
| [far-letters](far-letters.md) † | when to ask for a message again, on a network that is slow |
| [thousand-nodes](thousand-nodes.md) † | what broke at a thousand nodes, and what grew faster than √N |
| [scale](scale.md) † | what showed only on real machines |
| [real-size](real-size.md) | 2 billion edges on 600 nodes with the auction: the rehearsals, the misses, and what gives out next |
| [polishing](polishing.md) | a pause before the jobs that can gain under a thousandth, and what it costs new loads |
| [channels](channels.md) | a large node's four event loops, each with connections of its own |
| [first-replica](first-replica.md) | on large nodes a replica stands in within milliseconds, and the slower one then sends nothing |
| [auction-misses](auction-misses.md) | hints for the second-level cache, long stretches of lookups, and laps that skip empty lines |

| faults of workers | |
|---|---|
| [twins](twins.md) † | two replicas of each cell, against replay alone |
| [twin-traffic](twin-traffic.md) † | which replica sends to which |
| [placement](placement.md) † | add a replica on a guess, drop one only on proof |
| [checkpoints](checkpoints.md) † | what a checkpoint costs, and how little of it stops a cell |
| [increments](increments.md) | a checkpoint has the changes and a few stripes, so a takeover replays about a second |
| [cheap-files](cheap-files.md) | what files cost, and three things that made them cheaper |
| [outboxes](outboxes.md) † | keeping sent messages from crowding the log off the disk |
| [one-disk](one-disk.md) † | pacing bulk writes, so that the log's syncs never queue behind them |
| [catching-up](catching-up.md) † | replaying faster than the others go on, on a slow network and on busy cores |
| [zones](zones.md) † | machines that fail together: a whole zone, or a random tenth |
| [lasting-faults](lasting-faults.md) | a node that stays down, a flood of closes, files removed in silence, and a leader that reaches no worker |
| [cut-links](cut-links.md) † | nodes that are alive and cannot work: go round a cut link, and quarantine a node that stays behind |
| [stalls](stalls.md) | results through a second fault, a planned stop, a slow disk and a starved worker |
| [fault-thresholds](fault-thresholds.md) | after how long a slow leader or worker is given up on, and tried again |
| [small-disks](small-disks.md) | an edge saved at one end, steady periods, and checkpoints that go where there is space |
| [silent-gateways](silent-gateways.md) | why a lost zone stopped a client for seconds, and what is left when all replicas of a cell are cut off |
| [half-dead-workers](half-dead-workers.md) | how a worker finds that its disk hangs or its link loses packets |
| [disk-room](disk-room.md) | each disk's peak from measured sizes, and writes, moves and checkpoints that follow it |
| [saving-in-slices](saving-in-slices.md) | a cell is frozen in a millisecond and written in slices, and large merges of its view leave the job |
| [overlapping-faults](overlapping-faults.md) | fresh checkpoints while a node is away, a head start from the pending one, and why not a third replica |
| [trailing-replicas](trailing-replicas.md) | a slower machine keeps its large cells, and the others rest a little for it |

| faults of the log | |
|---|---|
| [recovery-rule](recovery-rule.md) | how a log node regains its vote, and how a voter leaves |
| [dead-log-node](dead-log-node.md) | standbys, stale reads without a leader, and why four of five log nodes may not start |
| [even-voters](even-voters.md) | restarts without a lost machine: four or six voters, the fence, and what they cost |
| [half-dead-leaders](half-dead-leaders.md) | how a starved, lossy or distant leader finds out, and hands over |
| [forced-recovery](forced-recovery.md) | going on without lost log nodes |
| [salvage](salvage.md) | a backup from a stopped cluster's folders, and a forced recovery in one entry |
| [quarantine](quarantine.md) | which files a node may delete, and where the others go |
| [timelines](timelines.md) | why every entry and checkpoint names its history, and why there are no manifests |
| [members-in-a-recovery](members-in-a-recovery.md) | a forced recovery takes its members from the configuration, and why that must still list them |
| [histories](histories.md) | batch numbers after a restore, and how clients notice another history |
| [folders-by-identity](folders-by-identity.md) | A node knows its folder by what it is |
| [incarnations](incarnations.md) | how the log shuts out a node's earlier process while that still runs |
| [quick-elections](quick-elections.md) | a dead leader's closed sockets, a shorter wait on steady machines, and needless handovers |

| clients and operators | |
|---|---|
| [gateway-reads](gateway-reads.md) | reads that never go backward, and writes that are never sent twice |
| [reading-edges](reading-edges.md) | a vertex's edges as of a batch, while its cells have gone on |
| [far-reads](far-reads.md) | reading a large matching over a slow network |
| [followers](followers.md) | ten thousand streams of one vertex each |
| [slow-clients](slow-clients.md) | why the HTTP server is our own |
| [text-ids](text-ids.md) | decimals, and vertices with names |
| [loading](loading.md) | loading files, and what it costs the nodes |
| [users-calls](users-calls.md) | claims, `pairs` and backups with UUIDs, against those with numbers |
| [reading-users-files](reading-users-files.md) | reading files and frames as people save them |
| [doubtful-lines](doubtful-lines.md) | every rule by which `load` takes or refuses a line |
| [connectors](connectors.md) | a position in our own log, a snapshot that survives a crash, and one static program |
| [kafka-keys](kafka-keys.md) | topics whose key is not the edge |
| [debezium](debezium.md) | what identifies a row of Debezium's table |
| [connector-checks](connector-checks.md) | how the connectors tell that a source has lost or repeated something, and how they are tested |
| [outside-services](outside-services.md) | agreeing with Postgres, Kafka, S3 and Kubernetes |
| [security](security.md) | keys and tokens within 64 MiB |
| [backups](backups.md) | a backup is updates, and not files |
| [undrop](undrop.md) | keeping a dropped graph for a day |
| [second-copies](second-copies.md) | how a harmless grant is told from a change of weights that was not replicated, and what is done after a restart |
| [spare-columns](spare-columns.md) | why only a column's whole name lets it pass, and why notes still do |

| testing and measuring | |
|---|---|
| [simulation](simulation.md) | whole clusters from a seed, and the bugs that they showed |
| [outside-checker](outside-checker.md) | judging a record in which some outcomes are unknown |
| [faults-of-0.2.0](faults-of-0.2.0.md) | what became of each fault that the records of that release admit |
| [fixed-in-0.3.0](fixed-in-0.3.0.md) | all that release 0.3.0 mended, as users could have met it |
| [cost-of-fixes](cost-of-fixes.md) | what the fixes since 0.2.0 cost in freshness, quality and churn |
| [old-reproductions](old-reproductions.md) | three scripts that can no longer set their case up, and the tests in their place |
| [fuzzing](fuzzing.md) | samples from the real encoders, and why a cell may stop at a bad message |
| [real-machines](real-machines.md) | power loss on real machines |
| [a-node-that-ended](a-node-that-ended.md) | a failure in CI that looked like a rare race |
| [workloads](workloads.md) | graphs and streams that do not flatter the engine, their references, and measuring pair wait |
| [market-gate](market-gate.md) | six marketplaces and two rivals, by which a method for large matchings is judged |
| [priced-target](priced-target.md) | 2 billion priced edges on twelve machines: the workload, what it does not test, and the runs |
| [measuring](measuring.md) | measuring without disturbing |
| [peers](peers.md) | making the peers as strong as they can be |
| [earlier-figures](earlier-figures.md) | the benchmarks of earlier commits, on one machine and on up to 497 |
| [where-the-time-goes](where-the-time-goes.md) | the main job at full size, phase by phase, beside the hardware's limit |
| [speed-questions](speed-questions.md) | the questions for which real machines were borrowed, after release 0.4.0 |
| [large-runs](large-runs.md) | The commands and caveats of the benchmark on billions of edges, on several machines and during growth |

## Designs that are gone

The code of these is only in the history. They say what was tried, and why it was not enough.

| the sampled matching of release 0.1.0, which 0db576ae removed | |
|---|---|
| [matching-priced](matching-priced.md) | one method for counts, weights and capacities, and how it came to beat the first |
| [matching-exchanges](matching-exchanges.md) | five exchanges that all repair, and what storms cost |
| [matching-claims](matching-claims.md) | judging claims in those exchanges, and keeping them in no memory |

| the first matching, which 3acb387 is the last to have | |
|---|---|
| [baseline](baseline.md) | the first version's figures, against which later ones are measured |
| [matching-first-figures](matching-first-figures.md) | its benchmarks at full size |
| [matching-rounds](matching-rounds.md) | four or five exchanges a job, against propose and accept |
| [matching-diagonal](matching-diagonal.md) | the first design for storms, and shipping a modest graph whole |
| [matching-storms](matching-storms.md) | weighing, bidding and hosting when a gather cannot carry enough |
| [matching-small-grids](matching-small-grids.md) | cheaper news and taking turns, so that no storm takes over ten rounds |
| [matching-storm-quality](matching-storm-quality.md) | gathering a moderate storm by price, and why the worst results stay under 0.95 |
| [matching-quality](matching-quality.md) | from maximal to near-maximum |
| [matching-search](matching-search.md) | prices and short walks, so that the search's work follows the updates |
| [matching-churn](matching-churn.md) | a party in every job, and the dearest paths first: fewer pairs undone, and a quicker cold start |
| [matching-bound](matching-bound.md) | a cover from the prices, which stays tight under a stream |
| [light-jobs](light-jobs.md) | most jobs of a stream repaired nothing, and took two exchanges |

| searching for betweenness across cells, which the disk replaced | |
|---|---|
| [betweenness-method](betweenness-method.md) | a ladder of searches under one promise of room. Contraction has stayed |
| [betweenness-plain](betweenness-plain.md) | graphs that do not contract. Sampling pairs and sources has stayed |
| [betweenness-bands](betweenness-bands.md) | large grids, many hops a round, and how long a job may hold the log |

## Older names

| in older entries | today | in older entries | today |
|---|---|---|---|
| twin | replica | ledger | cluster state |
| letter, mail | message | board | placement |
| keeper | checkpoint replica | handover | migration, or move |
| pulse, squad, deputy | heartbeat, its group, its aggregator | ailing, benched | degraded, quarantined |
| weighing | usage probe | the crates `host` and `machine` | `environment` and `linux` |
