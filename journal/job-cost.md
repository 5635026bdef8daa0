# What a job of the auction costs

> Area: speed and scale. Status: current. Summary: what a job of the auction costs, against its floor, and what did not make it cheaper

**Problem.** With the auction, `dense` on 128 nodes took 28 to 31 CPU-s for a million updates, against a target of 8. Its p99 was 89 ms at best, against 80. A profile of the
sampled method had put 78% of the CPU in a fixed cost of jobs, so we expected to find most of it in messages.

    roundhouse bench dense --edges 50M --nodes 128 --rate 500k --duration 20s --settle 15s --quality-samples 0 --up-arg=--auction

Unless a line says otherwise, figures are from 32 cores that ran nothing else, at 6526f534 and with the first two changes below. Every result was correct.

## Where it goes

`perf record` on all cores, by process and symbol, with seed 1. There were 19 jobs a second, on 49 cells with two replicas each.

| | share | with 150 ms a round |
|---|--:|--:|
| the auction: 17 for `cover_edges` and 11 for `suitors` | 44% | 39% |
| the matching's store, and iterators: finding vertices for the auction, and applying updates | 17% | 19% |
| workers' kernel: TCP, wake-ups and files | 16% | 17% |
| workers' C library, two thirds of it allocation | 6% | 5% |
| workers' event loop, messaging, checksums and relays | 8% | 8% |
| views | 1% | 1% |
| the log, the gateways and the workers that have no cell | 7% | 11% |

**The guess was wrong.** Three fifths are the matching's own, and its largest functions read records all over the heap. A replica spends 6.2 ms on a job of 50 ms and 8.2 on one of 100.
So about 4.2 ms are fixed, and the rest alone comes to 8 CPU-s a million. A job on a graph of a million edges takes 1.5 ms, which shows that
most of the fixed part is the auction's too: each step reviews a share of the cell's edges, however short the batch was.

## The floor

A small C program had 98 processes do two exchanges of twelve messages each, twenty times a second, on eight busy cores.

| µs for a replica and job, beyond its computing | messages of 1 kB | of 8 kB |
|---|--:|--:|
| TCP, a blocking read from each peer in turn | 332 | 395 |
| the same with Reno in place of BBR | 324 | 333 |
| TCP and `epoll` | 344 | |
| UDP, with `sendmmsg` and `recvmmsg` | 262 | 305 |
| the same, with a nap of 1 ms between reads | 284 | 295 |

So a job's messages need 0.35 ms of a replica, or 1.4 CPU-s a million at this pace. The runtime takes about 1.2 ms of an empty job and 1.9 of a full one. The excess is spread over
hundreds of functions, each on a cold cache. **If all of it went, this run would still take about 20 CPU-s a million.**

## What was tried

Replicas do the same work at the same moment. So most changes were given to the odd nodes alone, and held against the even ones. With no change the halves differ by under 1%.

| change | result | kept |
|---|---|---|
| **Read a round's messages in one pass.** The sleeping thread waits for each missing one in turn, and only the last makes it run the event loop | 4% of a worker on a million edges, where the next change hardly matters | yes |
| **Store a broadcast once, also where it ends a message.** The outbox [shared only beginnings](outboxes.md), and the matching had since put each receiver's own part first | a replica writes 220 kB a job to sockets and files, and not 294. Both changes together: 2.6% of a worker | yes |
| [A longer pause on wide grids](pace.md#wide-grids) | nothing until jobs are shorter | yes |
| [Fewer cells](narrow-grids.md) | 16% here, but a move of this graph takes seconds | for small graphs |
| `SCHED_BATCH`, so that a receiver does not preempt its sender | nothing | no |
| A lower priority for one replica of each cell, so that the other ends sooner | p99 91 ms against 95, in one run each at 6ee3cb4e, which is noise | no |
| No fast bins in the allocator (busy machine) | nothing | no |
| A deeper cache of small blocks, and Reno (busy machine) | nothing in either's share of the profile | no |

These were weighed and not built.

| design | it would save, by the profile | why not |
|---|---|---|
| UDP | 1% | See the floor. It would need its own encryption, and its own way with large messages |
| One cell of each line gathers and passes on | two thirds of the messages, or about 12% | A result would count five rounds and not three |
| Only the first replicas send, and the second ones run each job in one go | half of the wake-ups, and colder caches | A death would hold up results for the 25 ms that it takes to notice. Today it costs nothing |
| One plane of messages on a slow network too | about 6% there | After a death that plane would lag by a round, and it has no pause in which to catch up |
| A cache of large blocks | up to 3% | It has to round their sizes up, and a cell's edges lie in such blocks, which the budget counts exactly |
| Telling followers of commits only for a close | under 1% | The three log nodes take 0.6 cores in all, and no part of that stands out |

## Where that left it

The same command for 25 s, with seeds 1, 2 and 3 and the two commits in turn. 6ee3cb4e also has other work on the auction, the store and checkpoints. Every result was correct.

| | 01fc4f49 | 6ee3cb4e | target |
|---|--:|--:|--:|
| CPU-s for a million updates | 27.2; 27.8; 27.0 | 27.3; 27.1; 27.0 | 8 |
| freshness p99, ms | 108; 282; 140 | 95; 136; 134 | 80 |
| pair wait p99, ms | 239; 348; 311 | 200; 301; 266 | 200 |
| a replica's CPU for a job, ms | 7.2; 11.7; 9.5 | 7.1; 10.3; 9.2 | |
| with 150 ms a round, seed 1: CPU-s; p99 | 14.0; 930 | 13.5; 925 | |
| the gap at two kills and two pauses of workers, ms | 88, 64; 69, 85 | 114, 62; 81, 61 | |
| three nodes of 8 GiB, 12M edges, seeds 2 and 3: CPU-s | 8.8; 8.4 | 8.1; 8.0 | |
| their p99, ms | 70; 61 | 82; 71 | |

**The targets are missed.** The CPU does not move, because a job still takes over 17 ms, so [the pace](pace.md#wide-grids) turns what it saves into more jobs.
With `--batch-pause 40ms`, seed 1 had a p99 of 78 ms and a pair wait of 148, for 31.3 CPU-s. No pause meets both targets. That takes a job of a third of the CPU, and most of that
must come from the auction. Why three nodes had longer jobs is not known.
