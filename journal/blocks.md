# Blocks: the exact solver for a graph that fits no cell

> Area: the matching. Status: current. Summary: the exact solver on a grid, for steady pairs at any size, and why it was given up

The auction's weighted pairs are 2 to 4% short on a wide grid, and it publishes chains of evictions half done. Blocks put the exact solver of
[exact-solver.md](exact-solver.md) in its place. `crates/measures/matching/src/blocks/mod.rs` has the design. The rival is in [filter.md](filter.md).

**They [are retired](#how-they-were-retired).** They win on quality and churn in one process, up to 1M edges. They fail the gate on CPU and room, and on real clusters of 20M edges and more. The last section lists what is open.

Every figure here is one run on a shared machine, unless it says otherwise. *Quality* is the share of the best weight, or the cost over the least. *Churn* is the percent of pairs undone in five exchanges.

## Why a block is a cache, and no part of a partition

The first design gave every vertex to a block for good, and moved vertices between blocks. Its prototype, at 2M edges:

| blocks | `weighted-dense`: quality, churn | `tenders` | `dense` |
|--:|--:|--:|--:|
| 7 | 0.9906, 7.0 | | |
| 49 | 0.980, 5.6 | 0.981, 3.6 | 0.9865 |

A random graph has no good cut, so quality falls as blocks are added, and every vertex costs a block's memory whether it matters or not.
So vertices now rest where the auction keeps them, and only those near a defect enter a block. A block may then be far smaller than the graph.

## What each step gained

These are `study --blocks` with 150 ms between cells, each against the step before.

| step | before | after |
|---|---|---|
| first version that passed the model | | tight `dense` 0.89, `tenders` 0.83, `city` 1.8 to 2.3 |
| a vertex's outlook counts the edges that its block was not sent; costs get a base; spare places are flagged | those | 0.991 with room, `city` 1.005 |
| a vertex that a search has just used is not sent to rest | 0.954 | 0.976 |
| floors: a resting pair has a lowest price, under which it is a defect | 0.968 to 0.972, churn 3.6 | 0.98, churn 2.2 |
| a free load bids for a spare place without entering a block | `city` has 57% of its pairs after a load, 54 µs an update | 82%, 25 µs |
| all floors of a search's tree are refreshed, and a defect asks in every cycle | `dense` 0.985, `tenders` 0.965, `city` 40 µs | 0.991, 0.975, 19 µs |
| a block keeps room for wishes, and thins only so far | the trap `half` 0.57 | 1.0 |
| a search that would leave a guest fetches its title | 0.977 | 0.981 |
| noise in the ranks of equal edges | `nested` 0.73 | over 0.9 |
| a gap of less than 11% is no defect | 9.8 µs | 5.9 µs, for 0.003 of quality |

Three more gained only 0.001 to 0.003 each: a whole path moves with its end, ranks are drawn anew by epoch, and a block pushes a defect to the block that it wants. The last gains 0.01 on `tenders`.

## Against the auction

| auction, then blocks | quality | churn |
|---|--:|--:|
| 4 × 4 cells with room, 0.5 to 1M edges, 150 ms: `weighted-dense` | 0.975, 0.993 | 5.0, 3.5 |
| `tenders` | 0.96, 0.974 to 0.98 | 14, 1.9 |
| `dense` | 0.987, 0.998 | |
| 5 × 5 cells, blocks of 1,200 vertices, 1M edges, 150 ms: `weighted-dense` | 0.975 to 0.980, 0.980 to 0.982 | 4.7, 2.2 |
| `dense` | **0.9865, 0.979 to 0.985** | |
| the same without delay: `weighted-dense` | 0.989, 0.995 | |
| `tenders` | 0.97 to 0.98, 0.99 | |

### The gate

The six `market-` families of [market-gate.md](market-gate.md) were not used in tuning. This is `peers/gate.py --method auction= --method blocks=--blocks --edges 1M`, on 2 × 2 cells with seed 11.

| auction, then blocks | quality | churn | µs an update | quality at 150 ms | churn at 150 ms |
|---|--:|--:|--:|--:|--:|
| rush | 0.9883, 0.9927 | 4.8, 3.3 | 2.3, 7.0 | 0.9768, 0.9818 | 3.8, 2.6 |
| freight | 0.9863, 0.9922 | 7.7, 4.6 | 1.6, 5.4 | 0.9782, 0.9800 | 4.6, 3.6 |
| fleets | 0.9838, 0.9927 | 18.6, 8.7 | 13, 71 | 0.9582, 0.9731 | 8.4, 4.0 |
| highways | 0.9881, 0.9945 | 22.1, 3.3 | 7.1, 21 | 0.9691, 0.9818 | 7.9, 1.8 |
| shortage | 0.9867, 0.9966 | 28.1, 9.0 | 5.0, 12.8 | 0.9663, 0.9808 | 11.5, 5.1 |
| bookings | 0.9859, 0.9927 | 7.9, 5.1 | 2.2, 7.3 | 0.9725, 0.9799 | 4.4, 3.6 |

A solver that starts anew for each result reaches 0.998, and a greedy one 0.94 to 0.96. Of the auction's changes, 43 to 79% gain less than the switch cost.
Blocks had such changes only on `fleets` at 150 ms, 0.34% of them: see the bug below.

### Storms

`study --edges 1000000 --grid 4x4 --edges-per-update 667 --storm 1000000 --storm-every 20` deletes every pair. The aim for the first result was 0.90, and both methods miss it: a job ends once it has proved 2+ε.

| auction, then blocks | the first result's quality | jobs to 0.95 | to 0.98 | most exchanges |
|---|--:|--:|--:|--:|
| `weighted-dense` | 0.58, 0.71 | 9, 3 | 20, 6 | 2, 4 |
| `dense` | 0.60, 0.74 | 8, 4 | 17, 6 | 2, 2 |
| `sparse` | **0.73, 0.57** | | | **5, 15** |

### On real processes

`weighted-dense` with 3M edges, nine nodes of 64 MiB on one machine, 30,000 updates a second. Both runs were correct.

| | quality | percent of pairs undone a second | CPU-s a million | freshness p99 | load | a new load's wait for a pair, p99 |
|---|--:|--:|--:|--:|--:|--:|
| auction | 0.9928 | 7.4 | 72 | 41 ms | 6.1 s | 0.09 s |
| blocks | 0.9942 | 3.4 | 75 | 42 ms | 11.3 s | 3.5 to 3.8 s |

That wait was measured before a search fetched its guests' titles.

### On 128 nodes of 64 MiB

`peers/rows.py weighted --round-delay 150ms --duration 20s --settle 20s --seed 3101`, with 50M edges on 32 cores, at a98654f8. **Blocks failed all three runs during the load,** at 46 to 49M edges: writes were held back for longer than the client waits.
They took 3,900 to 4,100 CPU-s, where the auction's whole run takes 1,100 to 1,200. The auction's freshness p99 was 0.94 to 0.96 s, with 0.92 proved and 3.85% churn a second.
On twelve machines, the same commit loaded 80,000 to 250,000 edges a second, where the auction loads 4M. A third to a half of that profile was `way_to_spare`, which has since been pruned. Neither run was repeated.

### On three nodes of 8 GiB

`peers/rows.py weighted --nodes 3 --memory 8GiB --edges 20M --rate 200k --duration 15s --settle 15s --seed 3102`, three runs each at 334bfb7b. All were correct, and **blocks are worse in all but churn.**

| | proved, median | percent of pairs undone a second | CPU-s a million | freshness p99, ms | load, s | a new load's wait for a pair, p99, s |
|---|--:|--:|--:|--:|--:|--:|
| auction | 0.955 | 6.7 to 6.8 | 25 to 26 | 65 to 78 | 14 to 16 | 0.15 |
| blocks | 0.86 to 0.87 | 3.9 to 4.1 | 36 to 37 | 557 to 648 | 43 to 45 | 9.9 to 10.5 |

## A bug: a chain cut twice

A later cycle of a job could undo a pair that an earlier one had published, and so split a chain that paid into two, of which one did not.
Such pairs now stay until the job ends. `tests/blocks.rs` judges P10 on every result.
A late count of a carrier's places [could do the same](bugs/blocks-give-away-lost-places.md).

## A bug: a job that never ended

With costs, a free load's price starts at a base near the unmatched cost, and its home then regards it as served. A stalled job lowers the base to 0, but the homes were not told.
If such loads had only closed carriers, nothing else moved their prices, and the bound stayed too high for ever. The homes now queue them again.

## What is open

- **CPU.** The method alone takes two to five times the auction's. A fifth is `scout::look_at`, and no other function has a tenth.
  Pruning `way_to_spare` and sorting a vertex's edges once left the results as they were, and changed the CPU by less than the noise of 15%.
- **A graph with far more defects than the blocks have places** converges slowly. `city` on tiny blocks is far behind the auction, and the trap `paths` rests at 0.93 to 0.955.
- **A job that has stalled for ten cycles gives up P10,** so that it can prove 2+ε.
- **The auction's suites of quality, costs, rounds and room do not run on blocks,** and some would fail. A small graph is not exact after one job. A city with raw weights rests at 1.03 to 1.10.
  The forecast of memory is twice too high on one shape, and one import passed it by 25 KB.
- **`sparse` fails the gate:** after 30 jobs of rest it has 0.976 against the auction's 0.995, for five times the CPU.
- **Room fails the gate.** Three nodes of 64 MiB hold 386,000 lone edges, where the checker's story `full` asks for 500,000. `wide` was not measured.
- **The story `outbid` fails:** a fleet of 20,000 places that are all outbid tenfold did not reach 90% in 90 s.
- Three of 500 random runs with claims, moves and manual batches had a job of 1,000 to 5,000 exchanges.
- `chaos` on nodes of 1 GiB once did not heal within 90 s of flipped bytes, on an overloaded machine. It passed a second time, and the cause is unknown.

## How they were retired

Their last whole commit is 6e34aa61. None of the above will be mended, as [the filter](filter.md) keeps P10 on the auction.

- **`up --blocks` is refused for a new cluster.** A node does not refuse `"blocks": true` in its file. That is part of the fingerprint, and a node with an empty disk cannot tell a new cluster from an old one.
- **From format 18 no new layout has blocks,** and the leader moves each graph that does to the auction, on the same grid and with the same caps. The auction's cells are smaller, so the graph fits.
- **All graphs of such a cluster have the filter,** also without a `switch_cost`, since their users chose blocks for P10.
- **The module stays whole.** Format 17 must replay byte for byte and run beside 0.4.0, and that reaches every file of it. So does the time between the upgrade and the move.
  Once `OLDEST` is 18, only loading, the facts, claims and the export are needed, which is about a quarter.
- **What still tests it:** the golden jobs, two fixtures, its suites in lockstep, and `roundhouse-sim --blocks`, which now runs format 17. `graphs_leave_blocks_after_the_upgrade_and_stay_steady` has the move.

Switching a cell's method in place would have spared the move's pause. But blocks save other state and have other peers, so it would have been a second kind of move.
