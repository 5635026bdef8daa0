# Upgrades

> Area: structure. Status: current. Summary: old cells are converted in place, and the log records the format

**The problem.** Every version before 0.1.0 refused the last one's folders. A folder is a crash image: a saved ledger, a tail of entries without verdicts, and
images of cells' memory. A start judges the tail again and runs its jobs again. So three kinds of change broke it: another field, another rule for room, and another algorithm.
All three were wanted at once: an auction for the matching, another sample for betweenness, and new operations.

## Opening the folders of 0.1.0

| option | why not, or why |
|---|---|
| Ship the old program, and have it finish its log | `cargo install` builds one program. Not built |
| Keep the old algorithms, and have the log fix a *revision* for each job | Built first, for betweenness. It kept wrong code alive, and would have kept the whole old matching. That code is deleted. The idea remains as the format of a job, where it has to last for only one release |
| Turn the folders into a backup offline, and restore that | No node has all cells, or knows alone which entries were committed. A restore is judged again, so a full cluster may not fit. And receipts would be lost. Not built |
| Move each graph to a new layout, from frozen old cells | Moves go one at a time, need room, and may be under way already. Not built |
| **Convert each cell in place** | Chosen |

Each copy of a cell reads its old checkpoint as plain updates, adds those of the published jobs, and imports what stands at the end. That is a function of the log, so crashes need no
new handling. The old files go when the next checkpoint is stable, as always.

**Claims** looked like the obstacle, as the log has only what was asked for. But the rule of 0.1.0 never looked at the matching. It takes three exchanges for each job that had claims.
Every conversion is checked against the edges, the digest and the number of claims in the last old summary. If they differ the graph halts, and keeps its files.

**Names.** A checkpoint or an export that was under way may lie on some disks. New cells would write other bytes under that name, and twins could load different ones. So the upgrade gives those names up.

**Memory.** A tree takes up to 80 bytes for an edge that had 10 reserved. Feeding the tail to a fresh cell would have been simpler, but the records of deleted vertices go only in a job, and the new
method must not judge old claims. So the updates wait on the disk, and are read in up to 17 passes.

Three nodes of 64 MiB were filled by 0.1.0 until 507, killed, and started from copies of the folders. These are single runs on a busy machine, with a release build of 0.1.0 and a development build of the conversion.

| graph | edges | restart by 0.1.0: until a read, CPU, highest peak | conversion |
|---|--:|---|---|
| ten edges for each load | 3.2M | 1.6 s, 1.4 s, 47 MiB | 4.6 s, 5.9 s, 53 MiB |
| a thousand for each | 7.2M | 4.1 s, 3.1 s, 40 MiB | 6.9 s, 9.6 s, 52 MiB |
| lone edges, all claimed | 870,000 | 2.6 s, 2.3 s, 44 MiB | 7.1 s, 7.5 s, 53 MiB |
| betweenness of a small world | 810,000 | 0.6 s, 0.2 s, 25 MiB | 17.9 s, 25.6 s, 53 MiB |

Betweenness runs two whole jobs, of which the first is never shown. That happens once, so it was left.

**Into the auction.** An import is plain updates, so the cells needed no change. Only the cluster's fingerprint stood in the way, as it names the method. The log's records now have the
fingerprint of 0.1.0, and a folder of that release takes on the method that it is first started with. From then on it refuses the other.

**The price.** Old results answer 410. If a manual batch is open with updates, there is no free number for a new result until a client closes it.

| for plain reads meanwhile | |
|---|---|
| Publish the converted cells under the last old number | One batch would have two matchings |
| Close the open batch | A client that had sent half of its batch would see that half published |
| Show the old summary, and answer 410 for its pairs | It needs a frozen copy of every summary, for a result that cannot be read. Not built |
| 503 | It was so at first. Clients retry until their patience ends, although waiting cannot help |
| **410, with the advice to close the batch** | Chosen. Streams and repeated claims still get 503, as their clients must come back after the close |

A backup waited for that result too. Now it takes the counts and the digest from the old summary, and the claims from the converted cells.

## Trying to break it

Clusters of the released program were killed or stopped, and then opened by a development build, mostly into the auction. Each run checked every graph's digest and count of updates, every claim,
the last receipt of every producer, the sources' positions, the pairs and their bound, and the peak of memory. It then killed all nodes and checked again.

| runs | what the folders had | highest peak |
|--:|---|---|
| 48 | 1 to 12 nodes under load, drawn at random: manual batches, 25 graphs, moves, a wiped or an old folder, and up to eight kills during the conversion | 42 of 64 MiB |
| 18 | full until 507, on 1 to 16 nodes: of lone edges, claims, capacities, a hub, dense or weighted edges, or betweenness | 60 of 64 MiB, on nine nodes of lone edges, and 20 of 24 |
| 6 | never written to, idle for over a minute, just grown by `add`, or one node of 1 GiB | |

None lost or changed anything. The slowest took 21 s from `up` to the end of the check.

## The ledger's verdicts

Taking every request of the tail would apply those that got 429 or 507. A frozen copy of the ledger would be thousands of lines. But most arithmetic is outside it already: what a request reserves, what a cell needs,
budgets and grids all arrive in entries. So the ledger keeps its old rules while its format is 14, and a recording holds it to them: 41,257 entries with 6,573 refusals, from the tests of 0.1.0.

## Fields

A frozen copy of each stored type, with a conversion, would be about 80 types. Appending to the end of the ledger was built first, and cannot reach a graph's definition. Now bytes begin with a tag, and a field names the
format that added it. Serde gives a field no context, so a thread-local has the format. A wrapping deserializer would avoid that, and compile every decoder twice.

## One node at a time

As in etcd, the log records the cluster's format, and the leader raises it when every member offers a later one. A sender could have agreed on a format with each peer, but a letter must have the same bytes
for all. So each message names its format, and a node learns of a rise from the first message in the new one.

The checker's story `upgrade` ran once on three nodes and once on nine, to the made-up release of `next_version.py`. It found no breach. The longest gaps between matchings while a node
changed its program were 252 ms and 386 ms. Gaps are not limited during that story's chaos.

With the auction it took 72 s on three nodes and 125 s on nine, and the longest gaps were 238 ms and 237 ms. CI has the first. A build of the next release from nothing took 1,430 s of CPU.
With another version number it can share the tests' libraries, and takes 800 s. Both were measured on a machine with five times as much work as cores.
