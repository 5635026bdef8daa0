# Fewer cells than nodes

> Area: memory and growth. Status: current. Summary: fewer cells than nodes, for a small graph with few updates

**Problem.** `compat` has the widest grid that its nodes allow. On 128 nodes, a million edges with 10,000 updates a second kept over three cores busy,
nearly all of it with [messages](job-cost.md).

| option | outcome |
|---|---|
| Start on few cells, as a created graph does | not built. Every large load would pay for up to three moves |
| A narrower first grid on a large cluster | not built. With 5×6 cells in place of 7×7, 50M edges took 21.4 CPU-s a million and not 25.5, but the p99 was 103 ms and not 83 (one run each, on 76 and 128 nodes). Those cells were 80% full, so with weights the graph would have had to move |
| Narrow any graph that fits fewer cells | not built. A move of 50M edges [stops results for seconds](growth.md) |
| **Narrow a graph that is quickly moved, once it has been light for 30 s** | chosen |

A narrowed graph keeps a cell for every 4 MiB, which is half of what makes it spread again. It keeps one for every 20,000 updates a second, and spreads at twice that.
So it does not move to and fro. It also keeps an eighth of the widest grid, so that a load which comes later needs only one move.

    roundhouse bench dense --edges 1M --nodes 128 --rate 10k --duration 60s --settle 8s --up-arg=--auction

| on 32 idle cores, in one run at 6ee3cb4e | cores used | jobs a second | share of the bound |
|---|--:|--:|--:|
| the first 30 s, on 7×7 cells | 3.6 to 3.7 | 20 | 0.995 |
| after the move | 1.6 to 1.7 | 48 | 0.997 |

**The cost** is the move's gap. It was 200 ms there, and 1 s on eight overloaded cores, where the graph went to 2×4 cells. On 35 nodes, with claims and a worker killed, paused or wiped every 7 s, it was 0.4 s and every result was correct.

**What is left.** 50M edges on a thousand nodes would be as well off on a third of their cells. That needs a move during which results go on.
