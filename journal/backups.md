# A backup is updates, and not files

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
