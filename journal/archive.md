# The archive

> Area: the matching. Status: current. Summary: where batches end, keeping the log for a follower, and two followers without a lock

A mass delete could not be undone after 20 s, a lost cluster forgot every booking since its last backup, and nobody could say why a load had had no truck.
[`backup --follow`](../docs/backups.md#the-archive) answers all three from one chain of files. The choices below were made by argument. Only the design that was built has been measured.

## Where a batch ends

A relay's feed shows only the ends of its graph's jobs. With two matchings, or any route graph, most batches give a graph no job, and a receipt may name one of those.

| option | why not, or why |
|---|---|
| Restore a graph's last result up to the batch | `--batch N` would lack an update whose receipt says N, and a graph with `refresh_ms` of a minute would miss the 5 s |
| Give every graph a job for every batch | That is the cost which skipping saves |
| Read whole entries | An entry does not say which of its requests were accepted |
| **Note each batch's last entry** | The cluster state has the times of a minute's batches already. That is up to 8 bytes more for each |

The follower asks for a graph's feed up to the last listed batch. Only if an answer has updates and crosses a batch's end does it ask again batch by batch.
Such a moment has no digest of its own, so a restore rebuilds the graph a second time, up to its next result, and checks that.

## Keeping the log

A checkpoint becomes stable within milliseconds, and the log before it goes. So a follower that looks twice a second must be waited for.
The hold of a plain backup stops all checkpoints until the log is half full, which would make every replay long. Here a checkpoint only waits until the archive has its batch.
The follower tells all log nodes, and not only the leader, since a new leader would otherwise cut before it had heard. The wait ends 30 s after the archive was last level,
at half of the log, or after 2 s while writers want room.

## Two followers

A lock needs a clock, and creating each file only if it is missing needs a store that heeds that, which rclone's does not. Instead every name has its follower's run in it, and every segment has the whole catalogue.
Two followers then write two branches, and each is true, as both are functions of one log. After each write a follower lists its neighbourhood, and the later one stops. That costs four requests for each segment.
The first rule for stopping was "whoever sees a greater name". Two that keep in step can both pass that, or both fail it. The rule that was built lets exactly one go on.

## Bases

A base is a plain backup, since that is read by every later release. `follow/base.rs` is all that knows this. A restore parses it, adds the updates, and takes the way of a salvage to a new backup, which is then loaded as any other.
So all is checked before a cluster is touched, but a restore is slower than that of a plain backup, and not three times as fast as was hoped. It needs memory for the distinct edges of one cell's base and updates. Files that cells import directly would mend both.

## Figures

`bench --edges 1000000 --rate 500000 --duration 15s` ran on three nodes of 1 GiB, with the debug build and an archive in a folder. The nodes, the load and the follower shared three cores of a machine that was busy with other work.
These are four runs of each, in turn.

| | without a follower | with one |
|---|---|---|
| the cluster's CPU, in s for a million updates | 2.65, 2.89, 2.68, 2.97 | 2.72, 2.70, 3.07, 2.73 |
| freshness, p50 in ms | 57, 39, 62, 29 | 61, 69, 40, 85 |
| freshness, p99 in ms | 131, 77, 141, 51 | 161, 132, 122, 168 |
| the follower's CPU, in s for 8.5 million updates | | 0.88, 0.87, 0.92, 0.88 |
| the greatest lag in the status, in ms | | 617, 598, 555, 568 |

The cost in CPU is lost in the noise. Freshness was worse in three of the four pairs, and these runs cannot say whether the follower's bursts or the machine did that.
The archive took 71 MB, or 8 bytes for each update. `history` read all of it in 0.24 s. At first, a restore of its million edges took 9.4 s, of which the command's own CPU was 7.3 s.

## A faster restore

This archive had `dense` with 5M edges, and 4.5M updates after its load. The command and three nodes shared three busy cores. The builds had no debug assertions, and took turns.

| | seconds | the command's CPU, s |
|---|--:|--:|
| before | 22.7; 16.2; 16.1 | 13.2; 14.1; 13.2 |
| **now** | 11.7; 10.8; 12.4 | 7.0; 7.0; 7.4 |
| a plain backup of the same graph | 6.0; 5.9; 7.6 | 1.6 |

- **The net effect of the updates is found by sorting,** and not in a tree. That part took 3.5 CPU-s, and in its first version 2.3.
- **The temporary backup is neither gzipped nor synced.** Packing and unpacking it took 4 CPU-s. It now needs its full text under `TMPDIR`, and each part has a checksum.
  A first try kept gzip with no compression. That saved the unpacking, but `miniz_oxide` takes as long to store as to compress.

**Three times the speed is missed,** and a plain backup is still faster. The cluster's own load takes the 6 s, and cannot begin before all is checked.
**Pairs are still computed anew.** A base has none, and no route takes pairs that are not claimed. Both need files that the cells import.

## What went wrong

- A follower that ran through a forced recovery waited for ever, as a new generation does not answer to the old configuration. It now watches its file.
- A base's manifest had no checksum, so a changed digit could have dropped its deadlines unseen. The catalogue now has one.
- The first test of a gap wrote three million updates and got none: the log had room for all of them.
