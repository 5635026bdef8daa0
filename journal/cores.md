# Using a large node's cores

> Area: memory and growth. Status: current. Summary: several cells on a large node, and what that costs

**Problem.** A node ran one cell of a graph, on one core. Three nodes of 8 GiB kept four of 32 cores busy at 500k updates a second, and their results were 2 s old.

**Roofline.** An update must be parsed, copied, applied and repaired, which we estimate at 0.6 µs. On 32 cores that would allow 50M a second.

## The choice

| option | outcome |
|---|---|
| **several cells on a node, reached by a move** | chosen. Letters within a node pass no socket. The move is in the log, so results still follow from the log, and no format changes |
| the first grid follows the cores | not built. Equal flags would give other results on another computer, and every small graph would pay for 24 cells |
| threads within a cell | not built. Each measure would need its own, and they would have to be deterministic |
| an event loop of several threads | not built. The log reads its state between two waits, and relies on nothing else running |
| fewer cells than nodes, where the work needs fewer | [built later](narrow-grids.md), for small graphs |

## Figures

`roundhouse bench dense --seed 2 --memory 8GiB --settle 3s --duration 8s --quality-samples 0` on 32 cores, with `--markets 4` at 4M a second. Version 0.1.0 and
commit 42db23b8 took turns, three times each, and all three runs are shown. Every result was correct.

| nodes, edges, rate | | freshness p99, ms | CPU-s for a million | load, s | median share of the bound |
|---|---|--:|--:|--:|--:|
| 3, 50M, 500k | before | 1,695; 2,479; 1,968 | 7.4; 9.0; 8.2 | 30; 32; 36 | 0.95 |
| | after | 410; 421; 758 | 12.2; 15.7; 15.2 | 11; 12; 12 | 0.98 |
| 3, 50M, 4M | after | 518; 549; 558 | 4.5; 4.7; 4.6 | 12; 13; 13 | 0.97 |
| 1, 12M, 4M | after | 1,267; 679; 844 | 2.5; 2.3; 2.3 | 6.3; 6.5; 6.5 | 0.95 |

The first run on one node saved only 3.6M a second. Offered 7M, three nodes saved 4.8M, with a p99 of 3 s (one run, seed 1).

**Cost.** At 500k a second the CPU nearly doubles. More cells hold more copies of each vertex, and cells that keep up have time to search.

## Each change by itself

The first profile, of three nodes with 24 cells at 1.5M a second, had 3.3 µs an update. The event loops took 0.47 of that, and the matching most of the rest.

| change | what it took before, of all CPU | after |
|---|--:|--:|
| a heap for each thread, in huge pages | `_int_malloc`, under one lock: 5.7% | 1.5% |
| other threads sift the log and cut pages | 15% of the event loops' time | 2% |
| a request's vertices are counted in a table that never grows | up to 3.4% | no gain beyond the noise |

These are single profiles, and the second was at 1M a second. On six shared cores at 800k a second, a million updates took 5.4, 5.9 and 4.0 CPU-s before the three,
4.5, 3.8 and 3.3 after the first two, and 4.4, 3.5 and 3.7 after all. Larger buffers, and relays that read their own node's log, were not measured by themselves.

## Wrong guesses

- *A split need not hold up writers.* Updates on their way are charged to every new cell, so under a bulk load the count did not fit, and one run ended 8 s behind.
- *More cells only add room.* They also copy vertices. A node of 640 MiB was full on four cells with a graph that needed 390 MiB on one. So a full graph is merged again.
  That node then took 9.3M edges, and peaked at 541 MiB.

## What is left

10M a second on three nodes needs at most 2 µs an update, and the matching's own work must fall for that. [Later work](update-cost.md) says how far it has come.
If `cores` is far above what a node really gets, a replay catches up slowly: 24 copies on six busy cores took 53 s to be healthy after a kill.
