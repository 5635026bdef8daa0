# Timelines

> Area: faults of the log. Status: current. Summary: why every entry and checkpoint names its history, and why there are no manifests

## The problem

After old disks are put back, or a recovery is forced, two histories use the same terms, indexes, batches and layouts. Recovery guessed which one a file belonged to, by bookmarks that lagged and by who held it.

We first taught the simulation to fork a cluster at random: it puts any disks back with their configuration, lets both sides elect and write, returns some disks of the earlier side, and flips bits in them.
The first five tests in `disks/timelines.rs` all failed on the code as it was. Three of them have 12 seeds each.

| what it found | cases |
|---|--:|
| two entries under one id | 2 |
| a committed log overwritten, with no copy in the quarantine | 7 |
| the last copy of a checkpoint deleted | 5 |
| a wrong graph under a healthy status | 2 |
| a failed assertion in openraft | 2 |
| a worker with the other side's checkpoint, and no stop | 2 |

## Positions

A *timeline* is 32 random bits, which a node draws when it campaigns. A *position* is a timeline and an index. A history keeps the first index of each of its last 256 timelines.
So one function, `Lineage::order`, says whether a position is *before* its end, *after* it, or *forked*. Logs, checkpoints, placements, and the bookmarks of clients and witnesses all use it.

| where the bits go | |
|---|---|
| in the first entry of each leader | no change to Raft. But Raft still matches entries by term and index, so two logs can be spliced before anything above it looks |
| a chain of hashes | it cannot answer for entries that were cut |
| a random step in the term's number | the number has only 32 bits below the generation |
| **in the term, as its least significant part** | equal ids then mean equal bytes, for replication and mending too |

- **32 bits, where the plan had 64.** Clients' bookmarks already had such a mark. It is now the same number, and their table is the same type. Two sides collide with a chance of one in four billion.
- **No new file format for the log.** The timeline lies above the term's number in one integer of variable length, so older records, votes and cuts read as the first timeline. An id grows by up to 13 bytes, and a record has two.
- **openraft has no place for luck.** It makes a term from a number and a node. So it runs on a thin runtime of ours, whose tasks carry a function that draws.
- A node draws only once its own log shows format 17. So the first leader of a new cluster of several nodes is on the first timeline. That is harmless, as any other tenure then differs from it.

## Logs that have forked

Raft's law is that a log which ends after a committed entry has that entry. Two logs that break it have forked. The entry must have been committed *in its own term*, or a deposed leader's tail would pass for a fork.
Each command names an entry that was committed before it, so a disk proves that by itself.

Most voters decide, and never the higher term. An outvoted log counts as an empty disk, and goes into the quarantine. A leader gives it no barrier, and [running nodes compare their logs too](bugs/running-voter-meets-the-other-side.md). Without a majority all wait, and the operator names one side as lost, so no new flag was needed.

## Checkpoints

A file's position is the entry that closed its job. It is in the provenance of every cell's file.

| how a cell learns it | |
|---|---|
| from the placement | every checkpoint would wait for a heartbeat |
| by asking a log node | one call for each cell |
| in a note beside the file | one more sync, and it would not travel with the file |
| **after the job's last page** | about 8 bytes a page |

Each placement has the log's timelines, and the index of the entry that made it. An amendment carries the table only when that has changed. So a worker judges its files with no call, against the very placement that calls them needless.
It holds, fetches and removes only files that this history has made or adopted. Any other is from before a forced recovery, and then has a copy in the quarantine. Or it proves a run on old copies, and stops the cluster.

We first trusted an amendment to suit any placement of a lower version. A worker that was only cut off would so have taken the other side's versions for its own, and deleted by them.
Now all news names its position. If that does not follow from the worker's last placement, it shows both to the leader, which lacks one.

A forced recovery and a salvage leave out the other side's files by one function. A bare position cannot tell a checkpoint that is ahead of the log from one on a longer fork. So each worker also notes the timelines that it has served, once for each leader.

## What went

The ranking of holders by their bookmarks, the placement's list of files to keep, each worker's bookmark for each checkpoint with its √N go-betweens, the comparison of bytes before a second log was mended, and the bookmarks' own table.

The plan counted on 1,400 lines. But the rules for lone nodes, names and eras also serve folders of formats 14 to 16, which have no positions and must still be recovered.

## Manifests

They are not built. The plan was to make a checkpoint stable only once the cluster state lay on three workers, and to recover from the latest such state.

- A recovery would still merge graph by graph. A quiet graph has an old checkpoint, and later requests that only the surviving log has. A manifest has none of those.
- The workers' notes would have to stay beside it, for older folders.
- It would add the producers that a checkpoint has no room for, and the quotas of revived graphs. That is up to 5.4 MiB on three workers at each checkpoint, and an entry of at most 3 MiB to put it in force.

So it would close [one known issue](bugs/repeat-after-a-recovery.md), and delete no rule while older folders open.

## What is left

- Messages between cells carry no position. A worker that was only cut off can reach the other side's cells in the moment before its report stops the cluster.
  If it is no witness, it reports only once that side's placement has a higher version than its own.
- A saved export has no position, so its worker [goes by its own note](bugs/export-of-another-history-is-removed.md). An import is checked against the log's digest, so one of the other side is refused.
- A salvage that is given the logs of both sides takes the one with the higher term, and warns.
- The witnesses' sightings are still compared by their ids alone. A fork that those miss is found by their bookmarks once the log runs.
- A damaged log of a node that was once alone is mended only if its end has a timeline. Otherwise it is set aside once the others can do without it.
