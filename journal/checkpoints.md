# What a checkpoint costs

> Area: faults of workers. Status: current, with older figures. Summary: what a checkpoint costs, and how little of it stops a cell

**Problem.** All cells checkpoint after the same job, and each stopped until its whole file was in the page cache. On `wide` the
nodes' folders took 19 GB. A file is the cell and its *view*, which has every pair twice and a minute or more of changes.

A cell saves itself as it lies in memory: 2 ms for the 12 MB of a `dense` cell, before the kernel's copy. On `wide` the view was
nearly as large as the cell, at 34 bytes a version, and took over ten times as long, because its runs must be merged so that twins
write the same bytes.

## Options

| option | outcome |
|---|---|
| **Write the view later** | Chosen (8858b78). Its runs never change, so it is merged when the node's turn to sync comes, while the cell goes on. |
| **Leave out the leading zeros and absent values of a version** | Chosen (8858b78): 20 bytes for 34. |
| Only one twin writes, and the other fetches | Not built. If the writer dies before it has synced, its twin must replay from the last checkpoint with nobody to stand in. |
| Write the cell later too, from a copy or a forked process | Not built: no room for the pages that the next jobs change. It was [later built](saving-in-slices.md), slot by slot. |
| Write only what changed | Not built. The updates between two checkpoints touch nearly every page. It was [later built](increments.md), vertex by vertex. |

## The smaller versions were slower at first

We measured one view of the size that a cell of `wide` has: 270,000 pairs, and then 3,000 jobs of 250 changes, of which the last 600 stay
readable. CPU time on a disk in memory, three runs each, on a busy machine.

| | ns a change, merges included | ms to save | MB saved |
|---|---|---|--:|
| fixed size, merged by `kmerge_by` (ee09863) | 635, 619, 608 | 36, 40, 40 | 16.4 |
| packed, and merged about half as often (8858b78) | 737, 731, 517 | 88, 88, 64 | 9.6 |
| the same in plain loops (68bf3ca) | 432, 320, 324 | 56, 40, 38 | 9.6 |

The message of 8858b78 says that it merges faster. We had not measured that, and it did not. The time went into handing an
`Option<Result<Version>>` through four adapters: the processor stalls when it copies in wide loads what was just stored in narrow ones.

## Two costs outside the file

- **Freeing a file.** Closing a large file that has no name frees it, and an outbox or a run was closed inside a round. Such files
  are now closed on another thread.
- **A page cache that grows.** In one profile of `wide` on a virtual machine, 62% of all CPU went to the kernel's first touch of
  new pages. That machine hands free memory back to its host. The same writes to pages that it still had ran at 3 GB/s. So on such
  a machine, what the outboxes and checkpoints hold at once matters more than how fast they are written.

## On one machine, `wide` was limited by the disk

[That has since been mended](one-disk.md).

    roundhouse bench wide --edges 50M --nodes 300 --rate 500k --duration 45s --settle 1s --quality-samples 0

One run at f368fb9, on a 32-core virtual machine that ran nothing else. All answers were correct and no node passed 48.6 MiB, but
**it misses**: the longest gap was 4.8 s and freshness p99 15.9 s. It loaded in 59 s, and took 19 GB of disk as before. We sampled
the machine about every 3 s.

| part of the stream | updates saved in a sample | written to disk in it | oldest unpublished update |
|---|--:|--:|--:|
| the first four samples, up to a checkpoint | 0.9M to 1.6M | 0.1 to 0.4 GB | 0.1 to 0.4 s |
| the next three | 1.5M, 0.9M, 0.3M | 4.8, 5.8, 3.1 GB | 0.8 to 2.1 s |
| the next four | 0.4M or less | 1.0 to 1.4 GB | up to 6.1 s, with the cores mostly idle |

So the cells keep up with the hub, and acknowledgements do not: their p99 was 15.7 s. About 18 GB go to the one disk at each
checkpoint. By our arithmetic 11 of those are its three copies, and we take the rest for outboxes that the kernel then writes
back. After a burst the disk gave only about 430 MB/s, and the log's syncs waited in the same queue. A run on 400 nodes stalled in
the same way, and reached our time limit. Nodes with disks of their own do not share that queue.

Spreading the syncs over 45 s in place of 15 would bring them under that rate. We have not tried it, and it has a price: a wiped
worker waits longer for a checkpoint to start from.

## One codec for both measures

The matching wrote its words one by one through a trait of its own, and betweenness cast plain records with `bytemuck`. Both now
use `rounds::Saver` and `Loader` (60dfb3e), which cast. The matching's records became packed structs, so its letters are cast too,
with the same bytes as before. Betweenness gained a format name and a checksum. Their outboxes stay apart: one caps rows and
columns and mixes kinds of record, and the other goes from all to all in as many rounds as it needs.
