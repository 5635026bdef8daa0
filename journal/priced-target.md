# A workload for 2 billion priced edges on twelve machines

> Area: testing and measuring. Status: current. Summary: the workload for 2 billion priced edges on twelve machines, and what it does not test

The target asks for 0.99 of the best weight on a graph that no reference can solve, while machines fail. [docs/benchmarking.md](../docs/benchmarking.md#priced-edges-on-several-machines) has the commands.

## The graph

`planted --weighted` was kept, and no new generator was written. Each load has a profit and each carrier a price, no edge weighs more than both, and a perfect matching of edges that weigh just that is planted.
It had the hub of 5M edges, the load in parts, and the way to take up a loaded cluster. The question was whether it is too easy.

| at 3M edges, 1% of them a second and 150 ms a round | share of the optimum | churn a second |
|---|--:|--:|
| heaviest first, from scratch | 0.911 | |
| the greedy rule that never undoes a pair | 0.908 | 0 |
| the auction | 0.984 | 2.9% |
| the exact solver, with a switch cost of 3% | 0.9996 | 1.3% |

So 0.99 has to be earned, and updates do move the best pairs. A test holds the planted optimum against the reference's while the stream runs. It also leaves these things out:

- **The carriers' prices that prove the optimum never move.** A method that has found them only has to follow the loads. Moving one would take new weights for all of a carrier's edges, and the formula lists only those of a load.
  The `market-` families [test moving prices](market-gate.md), up to the sizes that the reference can solve.
- **Uneven traffic is uneven over loads, and has no single hot key** but the hub. Two requests that touch one load are sent in order, as the benchmark must know their outcome, so a hot load would leave one request in flight.
- **The optimum is known only to within the edges that are cut for the moment, and ignores claims.** Both make the share look lower, by arithmetic under 0.0005 at the full size.
- **One machine sends the stream.** Several would have to merge their records before any digest could be checked, and one sent 500,000 updates a second in [the run without weights](real-size.md).

## What a rehearsal found

Twelve loopback addresses in three zones stood in for the machines, with 10M edges. One was killed, then a zone, and three were added.

- **The outside checker could not judge a graph with weights beside the benchmark.** It read `compat`, and took the writes for those of `routes`. It now has `--weighted`, and refuses a record of another graph.
- **The files do not fit.** With the auction, nine nodes that held 10M edges took 174 bytes of disk an edge, and 216 at the peak. At that rate each of twelve machines would need 27 to 34 GiB. Small cells overstate it by an amount that was not measured, and the two rehearsals themselves ended with about 70 and 160.
- **Nor does an archive on one such machine.** Its base took 16 bytes an edge, which would be 29 GiB, and it first copies the checkpoints.

## The questions for real machines

One machine has neither the memory for cells of the real size on twelve nodes, nor their separate disks and cores.

1. Do 2 billion edges fit, and what do a lost machine, a lost zone and three added ones cost?
2. Where does a job's time go, and why was the calm's p99 three times its target?
3. Are the causes gone once they are mended, at the full size?
