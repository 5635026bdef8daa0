# What the runtime costs, and where the targets of speed stand

> Area: speed and scale. Status: current. Summary: what all but the matching costs in a stream and in a load, and where each target of speed stands

**Problem.** At 753aaae5, `dense` on 128 nodes and 32 cores had a p99 of 69 to 120 ms, against a target of 80. It took 19 to 27 CPU-s for a million updates, against 8.
A load of 50M edges took 5.7 to 10.6 s on three large nodes, against 4, and 28 s on 128 with 150 ms a round. This entry is about all that lies outside the matching, which has [its own](auction-effort.md).

All runs here had eight cores of a machine whose load average was 20 to 330, and which counts no instructions. So **CPU time is the measure, and times on the clock say little.**
The first command has the jobs of the full run, at a quarter of its pace. Heartbeats and the log's entries weigh up to four times as much in it.

    roundhouse bench dense --edges 50M --nodes 128 --rate 125k --up-arg=--batch-pause=160ms
    roundhouse bench dense --edges 16M --nodes 35 --rate 160k
    roundhouse bench dense --edges 20M --nodes 3 --memory 8GiB --rate 800k --up-arg=--cores=10 --up-arg=--batch-pause=500ms
    roundhouse bench wide --edges 8M --nodes 400 --rate 70k

## The profiles

These are from `perf record -g` with frame pointers, one run each. That of `wide` lacks the first change below and the matching's, and its cells have a sixth of their full size.

| % of the nodes' CPU | 128 nodes | their load | three nodes | `wide` |
|---|--:|--:|--:|--:|
| the auction's steps | 30 | 28 | 36 | 29 |
| applying updates | 6 | 21 | 17 | 2 |
| sending | 13 | 6 | 2 | 15 |
| receiving | 8 | 5 | 2 | 9 |
| sleeping and waking | 9 | 4 | 3 | 8 |
| the allocator, and making huge pages | 7 | 9 | 5 | 7 |
| the log and its feed | 8 | 6 | 11 | 7 |
| gateways | 2 | 5 | 7 | 1 |
| views, outboxes, undo logs, relays and checkpoints | 3 | 7 | 10 | 8 |
| the rest: the event loop, timers, heartbeats, copying | 14 | 9 | 7 | 14 |

## Each change by itself

Whole runs differ by a fifth, and most of these changes by a hundredth. So a patch that is not kept had each worker draw a switch for each of them, anew every six jobs, and note its CPU for every job.
A regression that allows for the node and the batch then has a standard error of 0.2 to 0.4% after a minute. Two figures are for 128 and 35 nodes.

| in a stream | saves, of a worker | kept |
|---|---|---|
| **Huge pages up to three quarters of the cap**, with up to 8 MiB free (5c060ac5). Workers of over 35 MiB had lost most of theirs, as those of `wide` are | 6.8% ± 0.6 on `wide`, with 5.5M edges on 35 nodes, of which each half had it in one run. It costs 3 MiB a worker | yes |
| **Fetching both cache lines of a record.** One record in eight lies across two, and walks read its last bytes first | 3.1 to 3.8%; 2.5 to 3.4% | yes |
| **Outboxes are written in aligned pieces of 64 KiB** (c8c773d8). In a C program, 10 MiB took 3.1 ms so, and 5.1 in pieces of 61,000 bytes | 0.5%; 0.5% | yes |
| **The undo log begins a file after 1 MiB**, and not after 32 jobs (89d7e3d7). All cells did that in the same job, for 0.5 ms each and at worst 7 to 75 | such jobs are rarer. Not measured alone | yes |
| A cache of freed blocks of up to 520 bytes | 0.6%; 1.3% | no: too little for more unsafe code |
| The same up to 32 KiB | 1.8%; 1.9% | no: it rounds sizes up, which the budget does not count |
| No timer for a step that is done in place | 1.3%; 1.5% | no: a long step would silence the node |
| A quarter of the samples for starvation | 1.8%; 0.3% | no: the gain comes from the quarter pace, and a starved node would be judged on six samples |
| Sleeping through early messages for 20 ms, and not 10 | 2.4%; 0.2% | no: it gains only where rounds are long, and makes timers later |
| Reads of 32 KiB, which take a column's message in one call for three | nothing | no |
| `sendmsg` in place of `writev` | nothing | no |
| Fetching all records before a step; 128 links ahead for 32; 32 vertices at once for 16 | nothing | no |
| With held messages, a replica that gives way posts only to first replicas, or not at all | the matching's share rose from 39.6% to 41.2 and 42.8, so 4% and 7% of all CPU (`wide`, 6M edges on 128 nodes, one run each) | no: after one cut link, a replica would have to ask for a message in every round |

In a load, each follower of the log had 4 to 6 CPU-s of work on its one event loop. That alone ruled 4 s out.

| CPU-s in a load of 50M edges on 128 nodes, seeds 81 to 83 | before | after |
|---|---|---|
| **A node without cells keeps large blocks in its heap** (f26a38e6): page faults and unmapping in the log | 3.6; 4.4; 4.9 | 0.4; 0.4; 0.6 |
| the same in the gateways | 1.3; 1.2; 1.7 | 0.1; 0.1; 0.1 |
| **The feed sifts eight records at a time** (97699a31) | 5.5; 4.9; 6.0 | 2.5; 2.6; 2.6 |
| **A relay looks a record's cells up by its lane** (a36f2c4e) | 2.7; 2.3; 2.8 | 1.9; 2.0; 1.8 |
| Dirty pages are counted at most ten times a second (cab3964a). It helps only large nodes, from 0.5% to 0.1 | 0.7; 0.8; 0.8 | 0.7; 0.6; 0.7 |
| the busiest event loop of the log | 5.4; 4.8; 6.2 | 2.7; 2.8; 2.8 |

The highest peak of a node rose by about 3 MiB, to 44. Under 450 writers of large bodies and 4,000 waiting readers, that of a node without cells was 50 MiB, against 51 before.

Another way to sift unpacked only the wanted records of any stretch that has the same fields. It took 2.9 CPU-s in such a load, but was up to a fifth slower than the old way on stretches of ten. It is not kept.

## Together

753aaae5 and 89d7e3d7 with 5c060ac5 took turns, for seeds 81 to 83. The later one also has the matching's changes. Every result was correct.

| | before | after |
|---|---|---|
| the load on 128 nodes: CPU-s | 148; 141; 155 | 126; 126; 126 |
| its seconds, on eight busy cores | 20.2; 21.4; 20.2 | 17.5; 16.6; 17.6 |
| 35 nodes with a pause of 50 ms: CPU-s a million | 15.7; 14.4; 14.9 | 13.5; 14.2; 15.1 |
| their p99, ms | 92; 127; 95 | 87; 92; 82 |
| three nodes: CPU-s a million | 2.72; 2.75; 2.76 | 2.36; 2.69; 2.97 |

The load is a seventh cheaper. **Whole runs do not show that the streams of `dense` are.**

## Each target

**8 CPU-s a million is missed, about three times over.** It allows each of 98 replicas 1.6 ms for each of 25 jobs a second, and they take about 5. [The floor](job-cost.md#the-floor) is 0.35 ms for messages and 0.16 for updates.
The auction and applying alone take more than the 1.6. A replica sleeps twelve times in a job, and each time comes back to cold caches. Without delay, the trials that were not kept add up to under a tenth.
A longer pause gets near, and costs freshness and quality. On 35 nodes with seed 85, while the machine was calm:

| pause | CPU-s a million | freshness p99, ms | pair wait p99 | median share of the bound |
|---|--:|--:|--:|--:|
| 20 ms | 21.8 | 41 | 79 | 0.998 |
| **the default** | 14.8 | 53 | 114 | 0.997 |
| 200 ms | 8.4 | 222 | 610 | 0.989 |

Seed 86 ran as the machine filled up again. Its rows had 15.0, 18.4 and 10.1 CPU-s, and 286, 63 and 301 ms.

**A p99 of 80 ms is met in some runs.** The pause of 40 ms, a job and the log [come to about 70](job-timeline.md). The jobs' own CPU is even, with the ninth decile at 1.3 times the median.
The exception is a checkpoint, which takes each replica 15 ms more: half to pack its links, and a third to write. For 98 replicas on 32 cores that is 46 ms, once in 150 jobs or more.
So about one update in a hundred meets one, and we take that for a cause of the spread from 69 to 120 ms. That was not tested at full size. Rarer checkpoints would lengthen replays,
and [the other ways](checkpoints.md#options) need memory or give up a copy.

**A load in 4 s is missed.** [The floor](update-cost.md#the-profile-and-the-roofline) with two replicas is about 1 µs an edge, or 1.5 s on 32 cores. The 126 CPU-s are 3.9 s before the generator has had any.
Three large nodes need only 1.4 µs an edge, and [their waits](update-cost.md#ten-million-a-second) decide. Those cannot be timed on busy cores.

**With 150 ms a round, a load waits for its exchanges.** It is 29 jobs of up to 1.8M edges. Each of the first 18 makes the graph a sixteenth larger, and so [goes on repairing](one-method.md#bulk-loads) for seven to nine exchanges.
They have 146 of the 168, which alone take 25 s. Leaving that repair out [was tried](auction-effort.md#what-did-not-help), and made the loader's result far worse.
Jobs of twice the size would have about 120 exchanges by the same rule, and double the wait in every flood. They were not built.

**2 CPU-s a million on three nodes is missed,** with 2.4 to 3.0 here and 3.1 to 3.4 on 32 full cores. The floor is 0.55. The matching has half, and no other part over a ninth.
**So is twice the rate of `feedback`,** which also takes 10M a second. That would need 1.6 µs an update with no core left for the generator.

**The ratios are met on 35 nodes.** At 100k a second and a pause of 80 ms, one run each, `dense` took 22.6 CPU-s a million, `weighted-dense` 25.1, and `wide` 25.2. They had 16M, 16M and 5M edges, for cells of about the full size.
The targets are 1.5 and 2.5 times. At full size `wide` also needs three times the nodes, and had taken 61 CPU-s on 400 before these changes.

## Wrong guesses

- *That overloaded cores start a spiral of retransmissions.* With `wide` on 400 nodes and eight cores, standing in for late replicas took 1.8% of the CPU, and sending answers 0.9.
- *That views and their merges make jobs uneven.* In a stream of `dense` a view's commit takes 11 to 20 µs.
- *That system calls are what a message costs.* Saving two of three reads changed nothing.
