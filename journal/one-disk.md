# Many nodes on one disk

> Area: faults of workers. Status: current, with older figures. Summary: pacing bulk writes, so that the log's syncs never queue behind them

**Problem.** With all nodes on one machine, `wide` missed both of its targets, and 3M updates a second held only sometimes. On
machines with disks of their own `wide` met them. We suspected [checkpoints](checkpoints.md) and [outboxes](outboxes.md) of
starving the log's syncs.

    roundhouse bench wide --edges 50M --nodes 300 --rate 500k --duration 35s --settle 5s --quality-samples 0 --seed N

## What is written

Every 2 s we read the sizes of the nodes' files, the device's counters and `Dirty`. Beside the cluster, a *probe* appended 4 KiB
and synced it 20 times a second. One run at 499b04a on a busy machine, of 67.5M updates with the load:

| | GB | bytes an update | |
|---|--:|--:|---|
| the log, five copies | 7.1 | 105 | synced at once |
| two checkpoints, three copies | 18.0 | 267 | over half of each enters the page cache within 3 s |
| outboxes and views | 18.5 | 274 | never synced; those that lived under 2 s were not seen |
| all that reached the device | 32.3 | 479 | with the little that other programs wrote |

At the first checkpoint the outboxes held 10 GB, and `Dirty` went to 15.7 GB, past the 12 GB at which this machine's kernel writes
back. For 15 s the device then wrote 600 MB/s, the probe took 0.4 to 1.1 s, and next to nothing was saved. When the checkpoint was
stable, all nodes freed their old files at once, and discarding them kept the probe at 0.3 to 0.7 s.

So the device had time for all of it. **What hurt was the length of its queue**, in three bursts: our syncs of whole files, the
kernel's own writeback, and the discards.

## Options

| option | outcome |
|---|---|
| **Write a checkpoint back 1 MiB at a time, and pause in proportion to the time that took** | Chosen (978795a). The pause is that time × the nodes on the machine ÷ 8, so about eight pieces are queued whatever the device's speed. A node with a machine to itself never pauses. |
| **Free large files 4 MiB at a time, with the same pauses** | Chosen (978795a). |
| **Write back outboxes and views in the same way, once the machine has half the dirty pages that it allows** | Chosen (978795a). It writes bytes that might have died in memory, but only when the kernel is about to write them anyway. |
| **Leave a repeated end out of a record** | Chosen (031c0d5). The log of this run fell from 7.1 to 5.2 GB. The relays' pages are the same records. |
| Spread whole syncs over a fixed time | What we had. The right time depends on the device, and it does nothing about the other two bursts. |
| Checkpoint half as often | Not built. By our arithmetic the outboxes that then reach the device cost what the checkpoints save, and a replay is twice as long. |
| One twin writes, and the other fetches | Not built. It halves the burst of dirty pages but not the device's work, and the ledger would have to give up a checkpoint whose writer died. |
| Compress checkpoints | Not built. A cell of `wide` is mostly random ids and slots, and the time would be spent while the cell stands still. |
| A lock for the device, or I/O priorities | Not built. A paused node would hold the lock. Priorities order only what the kernel has not yet handed to the device, and its own writeback has none. |

Nothing changes what is durable: a checkpoint still counts only after its own sync, on three nodes.

## Measured

On a 32-core virtual machine that ran nothing else. These are all the runs there, and every answer was correct. The first two
after the change were on the commits just before they landed as 32b8408.

| `wide` | seed | saved, p99 | freshness, p99 | longest gap | load | probe, worst | disk, most |
|---|--:|--:|--:|--:|--:|--:|--:|
| before, 499b04a | 43 | 14.8 s | **16.0 s** | **6.5 s** | 28.3 s | 1.9 s | 18.2 GiB |
| after | 41 | 0.60 s | 1.74 s | 1.04 s | 17.9 s | | 18.7 GiB |
| after | 42 | 1.02 s | 1.77 s | 1.47 s | 18.8 s | | 17.4 GiB |
| after, c5e2379 | 43 | 0.33 s | 0.84 s | 0.68 s | 19.6 s | 0.5 s | 18.5 GiB |

    roundhouse bench dense --edges 50M --nodes 128 --rate 3M --markets 3 --nice 19 --duration 60s --settle 5s --quality-samples 0 --seed N

| `dense` at 3M | seed | saved a second | saved, p99 | freshness, p99 | load | CPU-s a million |
|---|--:|--:|--:|--:|--:|--:|
| before, 499b04a | 41 | 3.00M | 158 ms | 389 ms | 17.8 s | 5.85 |
| after | 41 | 3.00M | 126 ms | 700 ms | 8.4 s | 5.95 |
| after | 42 | 3.00M | 57 ms | 263 ms | 7.2 s | 5.88 |

**We guessed that the two misses had one cause, and showed it only for `wide`.** The old code held 3M a second too on that day,
with at most 7 GB dirty and the probe under 160 ms. The run that once saved only 2.43M was not sampled, so we do not know whether
its disk or its cores were slower. The new code's loads took half the time, in too few runs to say that they always do.

## What is left

- `wide` still takes 19 GB of disk and 45 CPU-s a million updates, and a checkpoint is still 8.7 GB. It keeps the device busy for
  about 10 s of every 25.
- The probe still sees up to half a second now and then. We did not find out why.
- Nodes know that they share a disk by their addresses. Two clusters on one machine each take a whole share.

## A view that kept its past

The smaller records led us to lengthen `disks_stay_bounded_under_endless_load` for a while, and it failed: three minutes after the
load, a node still had over 12 MiB. A view forgets expired changes when its runs are merged, and after a busy time the small runs
that follow never outweigh the large one. Since c5e2379 expired runs are condensed at a checkpoint, if a third of their versions
may go.

The test then went back to its old length, twice its bound in log, because 251 turns inside one minute left too little to spare:
their results, which must stay readable, took the folder to 72 of the 96 MiB. It now writes three times the bound again. The first
158 turns go as fast as the cluster takes them, and each later one waits until the turn 158 before it has expired.
