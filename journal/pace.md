# The pause between batches

> Area: the log and its batches. Status: current. Summary: a pause between batches that follows from their jobs

**Problem.** Batches were 100 ms apart, even where a job took 5. Waiting for the close was two thirds of an update's way to its result.

| option | outcome |
|---|---|
| a fixed 20 ms | 2.7 times the CPU on 35 nodes that shared eight cores |
| a model of a job's messages and the cores | not built. It would not see other programs, or what a measure computes |
| **three times the median of the last five jobs, from 20 to 100 ms** | chosen. Busy cores make jobs longer, and so rarer |

Below 20 ms, a minute's results would come near their cap.

**Checkpoints.** One is due after 256 jobs, which would now be every 5 s. That rule decides what an old log's entries mean, so it stays. The leader instead puts
such a checkpoint off in the closing entry, as it already could for a backup, and counts five short jobs as one.

**The simulation** keeps 100 ms unless its cluster is given `cores`, as its jobs take no time.

## Figures

`roundhouse bench dense --rate 500k --settle 3s --duration 6s --quality-samples 0` on 32 cores. Every result was correct. A cell has one run, unless it lists three.
The single runs were made on two computers, which others' work slowed by different amounts, so a fifth either way is noise.

| three nodes of 8 GiB, 12M edges | freshness p50, ms | p99 | CPU-s for a million |
|---|--:|--:|--:|
| version 0.1.0 | 109 | 413 | 3.6 |
| this pace alone (`--cores 1`) | 132 | 724 | 4.7 |
| a [split](cores.md) alone (`--batch-pause 100ms`) | 82 | 513 | 6.6 |
| both | 34 | 400 | 8.1 |
| both, with the auction | 33 | 63 | 7.7 |

So the pace gains nothing until jobs are short. Then it more than halves the median, for a fifth more CPU.

| 128 nodes of 64 MiB, 50M edges | freshness p99, ms | pair wait p99 | CPU-s for a million |
|---|--:|--:|--:|
| version 0.1.0 | 700; 465; 411 | 710; 497; 433 | 38; 36; 37 |
| this pace | 530 | 540 | 36 |
| the auction at 100 ms | 150 | 337 | 19 |
| the auction at this pace, in turns with the first row | 226; 216; 89 | 401; 387; 191 | 31; 29; 28 |

Only the last of those three had the cores to itself, as the run at 100 ms did. So there the pace took the p99 from 150 to 89 ms, for half as much CPU again.

**A wrong guess** was that messages would be most of a short job's cost. In a profile of 128 nodes with the auction, on six cores and just after a load,
the kernel had 22% of the CPU, and the matching's own code most of the rest. Batching letters, and a cheaper log entry, were therefore not tried.

## Wide grids

A pause of three jobs keeps a third of the cores busy whatever a job costs. So every saving would become more jobs, and none less CPU. An empty job on 49 cells with two
replicas takes [150 ms of CPU](job-cost.md), or 5 ms on 32 cores, which by that rule is 50 a second and over seven cores.

So the pause is also a millisecond for each replica of a cell, up to 50. At 50 ms a p99 of 80 is just within reach. With the auction, `dense` at 500k a second and one run each:

| | pause | CPU-s for a million | freshness p99, ms | pair wait p99 | median share of the bound |
|---|--:|--:|--:|--:|--:|
| 128 nodes, 50M edges | **50** | 25.5 | 80 | 179 | 0.997 |
| | 100 | 17.4 | 135 | 333 | 0.994 |
| 3 nodes, 24 cells, 12M edges | **about 28** | 8.0 | 54 | 114 | 0.994 |
| | 50 | 4.9 | 72 | 171 | 0.989 |

The rule alone changed nothing in those two, as three of their jobs already took as long. Two milliseconds a replica would save three nodes two fifths of their CPU.
It was not taken, because the auction then has fewer exchanges and the matching is smaller.

## A shorter pause

[A timeline](job-timeline.md) showed that the pause was still two thirds of an update's way. And on machines of their own it saves CPU that nobody else can use:
there 20 ms gave [a p99 of 148 ms for 187](auction.md), and a pair wait of 210 for 364.

| nodes | the pause now, from 20 to 100 ms |
|---|---|
| share computers, or there is only one | twice the median job, and a millisecond for each replica, up to 40 |
| have a computer each | the median job and an eighth |

The addresses in the configuration tell which it is. Containers with an address each count as computers, so a matching that shares their cores with other work may want `batch_pause_ms`.

On 128 nodes that share 32 cores, batches are then 40 ms apart, and the p99 was 76 ms for 27 CPU-s a million. The second row has not run on real machines.

With more jobs, the median of five passes 25 ms now and then by chance, which split a graph in the simulation that had no need. A graph is now split only if all five took that long.
