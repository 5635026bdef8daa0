# Upgrades

**The problem.** Every version before 0.1.0 refused the last one's folders. A folder is a crash image: a saved ledger, a tail of entries without verdicts, and
images of cells' memory. A start judges the tail again and runs its jobs again. So three kinds of change broke it: another field, another rule for room, and another algorithm.
All three were wanted at once: an auction for the matching, another sample for betweenness, and new operations.

## Opening the folders of 0.1.0

| option | why not, or why |
|---|---|
| Ship the old program, and have it finish its log | `cargo install` builds one program. Not built |
| Keep the old algorithms, and have the log fix a *revision* for each job | Built first, for betweenness. It kept wrong code alive, and would have kept the whole old matching. It remains as the format of a job, where it has to last for only one release |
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

**The price.** Old results answer 410. If a manual batch is open with updates, there is no free number for a new result, and reads answer 503 until a client closes it.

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
