# A backup is updates, and not files

> Area: clients and operators. Status: current. Summary: a backup is updates, and not files

| option | why, or why not |
|---|---|
| copy the ledger and the checkpoints | it keeps batch numbers and the very matching, but fits only the same grid, seed and version, and a restore would use batch numbers again |
| a route that streams the edges at a batch | cells keep old *results*, not old graphs; it needs either a pause or a second history |
| **turn the stable checkpoints and the log after them into plain updates** | nodes need no new code, and any cluster can take it |

We built only the last. The command joins as a guest, and makes the calls of a worker that replays. A restore is an ordinary
client, so it cannot break a promise, and the contract's digests check the whole way there and back.

The cluster holds nothing back for a backup, so the next checkpoint can take away what is being copied. We first meant to pick
the batch and then copy. But betweenness may take seconds to publish a batch that both measures have, and a small matching
checkpoints sooner than that. So the copying starts at once, and the batch is read off the log as it goes by. A race that is
lost is run again. At first that was five times at most, which left a backup of a small, busy cluster to luck. Now it goes on for as
long as `--patience` allows. A large graph lost that race every time, so its checkpoints [are now leased](bugs/slow-backup-never-ends.md).

Three backups of 5M edges and 116,000 routes, from 16 nodes that were taking 100,000 updates a second, took 33, 5.3 and 4.1 s,
each with about 3 s of CPU. The first was 75 MB. We did not find out why it was slow; the machine's load average was over 200.
Restoring the last into 12 nodes took 10.5 s. We have not tried 50M edges, nor Amazon's S3. The test talks to rclone's
server, over HTTPS and with signatures checked. It took the place of a stand-in of our own, and needed no change to the code.

The price is that a batch can be named only as far back as the newest checkpoint.

## Only the graph, and room to restore it

At first a backup was the checkpoints' edges and then the log's updates as they stood. An outside test broke that twice.

- A backup of one edge, taken just after a mass delete, carried the million deleted ones, and did not fit a small cluster. The command now nets
  the log against each cell's checkpoint, one cell at a time. Running the cells' own jobs would have done the same with no new logic,
  but needs the whole grid in memory at once.
- A full cluster's backup did not fit an equal one: 5.10M of 5.13M edges went in, and 699,000 of 720,000 routes. A request must fit at its
  worst case, and the restore's were larger than those that had filled the source. It now halves a request that gets 507. That is not a
  guarantee, since a graph's need also depends on the seed and on the order of its updates. So ordinary inserts stop once 97% of the room is
  given out. At first a request's worst case had to fit in that 97% too, and one node no longer took an open batch of 200,000 routes and then as many edges.
- Parts are written cell by cell, and with the same seed they filled one cell of the target first. Once routes were charged to their real cells, that
  cluster looked full at 557,000 of 720,000 routes, and had crawled that far in five minutes. Parts are now loaded in bit-reversed order. On three
  busy cores all the routes then took 167 s, and 4.7M edges 8 s where they had taken 24.

## The rules of a backup and a restore

The cluster goes on meanwhile. The command needs space under `TMPDIR` for one copy of the graphs' checkpoints and of the log since then.
Each node needs disk space for one more checkpoint for each backup that is running.

`backup.json` has the graphs' definitions and digests. It is written last, once the other files have been read back and checked, so a backup without it is incomplete.
A command that was killed leaves `backup.begun` and some files behind, which a later backup into that place does not use. Of two backups into one place, the first to finish stands, and the other fails.

Without `--batch`, the backup has every update that was acknowledged before the command began, except those of an open manual batch: close that first.

Use `--batch` only under `--manual-batches`, or while nothing is being written. The batch may be still to come. It must not be before the newest checkpoint,
past its minute of being readable, lost in a forced recovery, or one that a graph skipped while it was changing.

`restore` needs a running cluster in which the backup's graphs are empty or missing. A graph with capacities, running deadlines, connectors' positions or unpublished updates is not empty.
It needs a write token for all of the cluster's graphs, or the admin's to create a graph or under manual batches, which it closes as any client does.

It sends the updates as any client would, and fails unless the cluster then gives the same digests. Keep other writers and the connectors out until it has ended.
It drops an empty `compat` or `routes` that is in another graph's way, and refuses a `backup.json` with fields that it does not know.

If it was interrupted, run it with `--again`, which passes over the graphs that are whole. That changes nothing if another client, or a restore of another backup, has written to one of the graphs or moved one of its sources:
drop that one, or name the rest with `--graph`. If a dropped graph's sources leave no room for the backup's, [purge it](../docs/operating.md#undoing-a-drop) and use `--again`.

- Batch numbers go on from the next multiple of 10¹² above the backup's, plus a random 1 to 5 × 10¹¹. So they differ from those of the old cluster, and from those of
  another restore. Under manual batches they follow from the backup alone, so that two restores give the same results.
- Clients of the old cluster [fail with `HistoryChanged`](../docs/clients.md#if-the-clusters-history-changes). A stream that resumes with an old number gets a snapshot, 404 or 410.
- Connectors go on from their positions at the backup's batch. A backup with `--batch` lacks a position that had moved on before the command could ask for it.
  Both commands then say so, `backup.json` has `lacks_sources`, and [that connector will not go on](../docs/connectors.md#after-a-restore).

The backup of a full cluster fits a cluster of the same size, for two reasons. Each node keeps the last 3% of its memory for graphs for restores, which may also pass a quota and take the spare room.
A restore asks for that with the header `Roundhouse-Restore: true`, and names its producers `restore.…`. If the cluster has tokens, only the admin's gets it.
And a backup of all graphs of a cluster that is over half full notes which nodes each graph was on. In a cluster with the same workers, `restore` creates the graphs in
just those places, and keeps each one's room until it is whole, or until another client writes or creates a graph.

It places them anew if it has only a write token, if a worker stays silent for 15 s, or if two replicas of a cell would share a zone. The graphs [may then not fit](../docs/known-issues.md#backups).

On a store that ignores `If-None-Match`, a backup takes a second longer. If it is killed just as it ends there, remove the `backup.ending` that it leaves.

## The rules of an archive

An archive has *bases*, which are plain backups, and a file for each half second with the updates of each batch, the results, and the pairs and claims that they changed.
A graph that had updates before the follower began can be restored once the first base is whole, which the command says.
It takes another base every six hours, after half of `--keep`, or after 1 GiB of updates and 64 bytes more for each edge. `--keep` deletes what no moment of that long needs. Without it nothing is deleted.

**A follower that is started again goes on where it was.** The cluster puts off cutting its log while an archive is up to 30 s behind. It gives that up sooner if the log is half full or writers are waiting,
so no write is stopped. If updates have gone that the archive lacks, or after a forced recovery, the follower takes a new base, and the archive has a *gap* before that.
Like the nodes, it needs the configuration that a forced recovery has changed, and notices when its file has that.
`archive_lag_ms` in the status and `roundhouse_archive_lag_seconds` show how far it is behind. The status warns from 5 s on, and the alert `RoundhouseArchiveLag` fires after a minute.
The log nodes keep that figure in memory, so a follower that has been retired is reported until they have restarted.

**A dropped graph waits for the archive.** Its cells run on, and a purged one stays hidden on the disks, until the archive has its last updates and results. That takes about a second, and at most 30 s.
If the follower is away for longer, or writers need the room, `history` and `restore` name the batches that the archive may lack.

**An archive belongs to one cluster.** A follower refuses that of another cluster, and one with batches that its own cluster has lost by going back to copies of its disks.
Of two followers of one archive, the later stops with an error, unless the earlier has fallen behind it.

`restore` gives each graph with the updates whose receipts name that batch or an earlier one. `--at` means the last batch up to that [batch time](../docs/operating.md#clocks).
A moment in a gap or outside the archive is refused, with the ranges that it has. A graph that had been dropped is left out, and the error for `--graph` names its last batch.

The command first rebuilds the graphs under `TMPDIR`, and checks them against the digest and the claims that the cluster published. Only then does it [load them](../docs/backups.md#restoring).
A graph that had no result for that batch is checked by its next one. If the archive has none yet, the command says so. A damaged or missing file is named, and nothing is restored.
Moments before that file, and from the next base on, do not need it. To take up an interrupted restore with `--again`, name the batch, as the newest moves on.

- **Offers and other deadlines** keep their times. One that has passed by now ends as soon as it is restored.
- **Connectors' positions** are known for the last batch of each file, and so for the newest. At a batch in between, a graph that was being fed lacks them,
  and [its connector will not go on](../docs/connectors.md#after-a-restore). The command warns of that.
- **Unclaimed pairs** are computed anew, and may be others.

| event | what it is |
|---|---|
| `insert,12,40,5`, `delete_left,12` and so on | an update that names the vertex, as a client would write it |
| `claim,12,40,7`, `renew,12,40,7` | a claim that was asked for. If it was refused, or its owner held the pair already, no `granted` follows |
| `granted,12,40,7`, `ended,12,40,7` | a claim has begun or ended, for whatever reason |
| `paired,12,40`, `unpaired,12,40` | a change of partner |

An update of a neighbour, such as `delete_right,40`, is in that neighbour's history. The command warns of gaps, of results whose changes the follower could not read within their minute, and of updates whose result it has not stored.
