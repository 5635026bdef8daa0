# Keeping the outboxes out of the disk's way

> Area: faults of workers. Status: current, with older figures. Summary: keeping sent messages from crowding the log off the disk

**Problem.** At 3M updates a second on one machine, the stream held for some seconds and then all but stopped, with cores idle.

    sync; roundhouse bench dense --edges 50M --nodes 128 --rate 3M --markets 3 --nice 19 --duration 50s --settle 1s --quality-samples 0

Every 2 s we read the sizes of the nodes' open files, `/proc/diskstats`, and `Dirty` in `/proc/meminfo`. All nodes together wrote:

| | bytes an update | synced |
|---|--:|---|
| outboxes | 130, of which the relays' pages are 2 × 19 | never |
| the log, three copies | 58 | at once |
| checkpoints, as the twins write them | 22 | within 15 s |
| views | 5 | never |

An outbox is meant to die in the page cache. But the outboxes reached 10 GB, and `Dirty` 11.9 GB, which is
`dirty_background_ratio` on this machine of 125 GiB. The kernel then wrote *all* of it, at 2 GB/s and later at 0.6. For 12 s the
log's syncs waited in the same queue, and as little as 0.03M updates a second were saved. Afterwards the same cluster caught up at
4M to 6.8M a second. So what matters is what the outboxes hold at once: their rate, times the time between checkpoints plus the
time that one takes to become stable.

## Options for the rate

We replayed real outbox files from that run through each option.

| | a cell's letters, MB | ms | a relay's pages, MB | ms |
|---|--:|--:|--:|--:|
| as sent | 50.1 | | 119.9 | |
| identical bodies stored once, as before | 38.5 | | 119.9 | |
| **equal beginnings stored once** (b93b393) | 26.5 | not timed | 119.9 | |
| that, and `lz4_flex` | 25.3 | 16 | 84.0 | 143 |
| that, and Zstandard at level 1 | 23.7 | 49 | 68.3 | 274 |

A letter is its line's broadcast and then its own part, so the outbox finds the broadcast by comparing, and no measure had to
change. We had expected more: three quarters of what remains are sampled edges and shares of prices, which go to one cell each.
Compression was not built. Letters are mostly random ids, and the gain on pages depends on the client's ids and their order.

Two more were weighed on paper. If each twin kept half the letters, a replay would need both of a neighbour's twins alive. If a
relay made old pages again from the log, replays would load the log's nodes, which are the scarcest.

## Options for the time

- **Sync checkpoints over about 6 s instead of 15** (a3a79a6). The wide spread [had not shortened](twin-traffic.md) the tail of
  acknowledgements. A graph whose files pass 1.5 GB a copy still takes 15 s.
- **Checkpoint after half as much log** (5a3e3f8). The rule had counted the memory that the cells are charged, about twice their
  files. It matters only during loads and at high rates, as the jobs' working time decides otherwise.
- Writing outboxes back steadily would avoid the burst. Not built: with the log and the checkpoints, that is more than this disk sustains.

## Measured

The machine was shared, and the nodes ran at the lowest priority. These are all the runs at 3M. Those with figures for freshness
had every answer checked.

| | s | outbox bytes an update | most held, GiB | written back | freshness p99, ms | other work on the machine |
|---|--:|--:|--:|---|--:|---|
| before, shortly before e3af318 | 40 | 130 | 9.8 | yes | 13,067 | little |
| before, e3af318 | 50 | 126 | 12.7 | yes | 7,230 | some |
| before, e3af318 | 50 | 133 | 4.5 | yes | cut off | took most cores, and left its own dirty pages; about 1M/s saved |
| equal beginnings, a spread of 4 s | 60 | 93 | 7.8 | no | cut off | much; `Dirty` came within 1.3 GB of the limit |
| the same, and half as much log | 45 | 90 | 4.3 | no | cut off | took most cores; about 1.5M/s saved |
| **all three** | 60 | 97 | 6.8 | no | 12,609 | took every core for 20 s, with no waiting for the disk |
| **all three** | 50 | 96 | 7.1 | no | **510** | little |

In the last, the outboxes peaked in the first 17 s, when letters are largest, and at 3.7 GiB after that. It took 6.13 CPU-s a
million updates against 5.79 before, for three times as many results, and loading took 11.3 s against 12.7. One undisturbed run of
50 s is all that shows the target met.

At 500k a second we have one run, on a busy machine and with none before to set beside it: acknowledgements p99 48 ms, freshness
p99 686 ms, 4.4 GiB held at most.

## What is left

The limit is the machine's, and other programs' dirty pages count against it, a fresh build's too. With less memory it comes
sooner. Nothing here helps [`wide` on one disk](checkpoints.md), whose checkpoints are too large by themselves.
[Pacing the writes](one-disk.md) later did, and now writes outboxes back before the kernel would.
