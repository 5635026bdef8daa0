# The journal

One entry for each design decision: the problem, the options with their figures, the choice, and the wrong guesses.
[ARCHITECTURE.md](../ARCHITECTURE.md) says what was built, and these say why. [The glossary](../docs/glossary.md) defines
the words.

Each entry is a record: its figures are those of the commit that it names, and [BENCHMARKS.md](../BENCHMARKS.md) has the latest.
In a table of options the chosen one is in bold. One that lost after it was built names the commit that has it. "The starting
design" is the plan that was written before any code, and P1 to P8 are [the contract's promises](../docs/contract.md#promises).

| the whole | |
|---|---|
| [layout](layout.md) | pure cells, and one seam to the machine |
| [own-rounds](own-rounds.md) | why no existing runtime does the rounds, and why there is one way to recover |
| [baseline](baseline.md) | the first version's figures, against which later ones are measured |
| [between-nodes](between-nodes.md) | TCP, memory and processes |
| [wake-ups](wake-ups.md) | what a message costs, and sleeping through most of them |
| [cpu](cpu.md) | where the CPU goes in both matchings, and what batches, huge pages and one plane of letters save |
| [rest](rest.md) | what an idle cluster still has to say |
| [far-letters](far-letters.md) | letters on a network that is slow of itself |
| [thousand-nodes](thousand-nodes.md) | what broke at a thousand nodes, and what grew faster than √N |
| [scale](scale.md) | what showed only on real machines |

| the measures | |
|---|---|
| [matching-priced](matching-priced.md) | one method for counts, weights and capacities, and how it came to beat the first |
| [matching-exchanges](matching-exchanges.md) | five exchanges that all repair |
| [matching-floods](matching-floods.md) | storms that one column cannot take: bids, a second pass, and small grids |
| [matching-annealing](matching-annealing.md) | prices that settle in time, the least of eight covers, and what a job may spend |
| [matching-priced-figures](matching-priced-figures.md) | what the priced matching measured at first, and against the one before |
| [four-exchanges](four-exchanges.md) | where two seconds go at 150 ms a round: lost messages, and a job with one hop less |
| [matching-claims](matching-claims.md) | judging claims in those exchanges, and keeping them in no memory |
| [matching-storage](matching-storage.md) | how a cell holds its edges, and how many it holds |
| [claims-at-the-gateway](claims-at-the-gateway.md) | where a claim's answer comes from, what waiting costs, and claims in backups |
| [betweenness-method](betweenness-method.md) | a ladder of searches, under one promise of room |
| [betweenness-disk](betweenness-disk.md) | the disk as slow memory, so that no size of graph is a cliff; chosen ids |
| [betweenness-pairs](betweenness-pairs.md) | sixteen pairs to a source, waiting for checkpoints, and jobs that replays hold up |
| [betweenness-figures](betweenness-figures.md) | the benchmarks of betweenness before that |
| [betweenness-small](betweenness-small.md) | small graphs in one exchange, or three |
| [betweenness-plain](betweenness-plain.md) | pairs, sources and waves for graphs that do not contract; partly replaced |
| [betweenness-bands](betweenness-bands.md) | large grids, many hops a round, since replaced; and how long a job may hold the log |
| [betweenness-regions](betweenness-regions.md) | cutting regions without coordinates, and redoing few of them |
| [betweenness-bound](betweenness-bound.md) | an error bound from the sample itself |

| the first matching, which 3acb387 is the last to have | |
|---|---|
| [matching-first-figures](matching-first-figures.md) | its benchmarks at full size |
| [matching-rounds](matching-rounds.md) | four or five exchanges a job, against propose and accept |
| [matching-storms](matching-storms.md) | weighing, bidding and hosting when a gather cannot carry enough |
| [matching-small-grids](matching-small-grids.md) | cheaper news and taking turns, so that no storm takes over ten rounds |
| [matching-storm-quality](matching-storm-quality.md) | gathering a moderate storm by price, and why the worst results stay under 0.95 |
| [matching-diagonal](matching-diagonal.md) | the first design for storms, and shipping a modest graph whole |
| [matching-quality](matching-quality.md) | from maximal to near-maximum |
| [matching-search](matching-search.md) | prices and short walks, so that the search's work follows the updates |
| [matching-churn](matching-churn.md) | a party in every job, and the dearest paths first: fewer pairs undone, and a quicker cold start |
| [matching-bound](matching-bound.md) | a cover from the prices, which stays tight under a stream |
| [light-jobs](light-jobs.md) | most jobs of a stream repaired nothing, and took two exchanges |

| the log | |
|---|---|
| [the-log](the-log.md) | openraft, on files of our own |
| [log-feed](log-feed.md) | feeding the relays at 3M updates a second, and from far away |
| [batches](batches.md) | when a batch closes, and when a writer is told to wait |
| [many-graphs](many-graphs.md) | a catalogue in the log, whom a batch waits for, and what an idle graph costs |
| [growth](growth.md) | moving a graph to another grid while it runs, and knowing that it will fit |
| [room](room.md) | refusing an insert before it is acknowledged, and how much fits |
| [open-batch](open-batch.md) | a manual batch takes its 200,000 updates beside large graphs |

| faults | |
|---|---|
| [checkpoints](checkpoints.md) | what a checkpoint costs, and how little of it stops a cell |
| [outboxes](outboxes.md) | keeping sent letters from crowding the log off the disk |
| [one-disk](one-disk.md) | pacing bulk writes, so that the log's syncs never queue behind them |
| [catching-up](catching-up.md) | replaying faster than the others go on, on a slow network and on busy cores |
| [twins](twins.md) | twins, or replay alone |
| [twin-traffic](twin-traffic.md) | what twins send to whom |
| [placement](placement.md) | add a copy on a guess, drop one only on proof |
| [checkpoint-copies](checkpoint-copies.md) | copying checkpoints without slowing results, and what a takeover waits for |
| [zones](zones.md) | machines that fail together: a whole zone, or a random tenth |
| [lasting-faults](lasting-faults.md) | a node that stays down, a flood of closes, files removed in silence, and a leader that reaches no worker |
| [cut-links](cut-links.md) | nodes that are alive and cannot work: go round a cut link, and bench a node that gains nothing |
| [recovery-rule](recovery-rule.md) | how a log node regains its vote, and how a voter leaves |
| [forced-recovery](forced-recovery.md) | going on without lost log nodes |

| clients and operators | |
|---|---|
| [gateway-reads](gateway-reads.md) | reads that never go backward, and writes that are never sent twice |
| [reading-edges](reading-edges.md) | a vertex's edges as of a batch, while its cells have gone on |
| [far-reads](far-reads.md) | reading a large matching over a slow network |
| [slow-clients](slow-clients.md) | why the HTTP server is our own |
| [loading](loading.md) | loading files, and what it costs the nodes |
| [connectors](connectors.md) | a position in our own log, a snapshot that survives a crash, and one static program |
| [security](security.md) | keys and tokens within 64 MiB |
| [fuzzing](fuzzing.md) | samples from the real encoders, and why a cell may stop at a letter |
| [backups](backups.md) | a backup is updates, and not files |

| testing and measuring | |
|---|---|
| [simulation](simulation.md) | whole clusters from a seed, and the bugs that they showed |
| [outside-checker](outside-checker.md) | judging a record in which some outcomes are unknown |
| [real-machines](real-machines.md) | power loss on real machines |
| [a-node-that-ended](a-node-that-ended.md) | a failure that looked like a rare race, and was a session without an id |
| [workloads](workloads.md) | graphs and streams that do not flatter the engine, their references, and measuring pair wait |
| [measuring](measuring.md) | measuring without disturbing |
| [peers](peers.md) | making the peers as strong as they can be |
