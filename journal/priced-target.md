# 2 billion priced edges on twelve machines

> Area: testing and measuring. Status: current. Summary: 2 billion priced edges on twelve machines: the workload, what it does not test, and the runs

The target asks for 0.99 of the best weight on a graph that no reference can solve, while machines fail. [The method](large-runs.md#priced-edges-on-several-machines) has the commands.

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

## The first run

a98654f8 missed the target. Its files took 133 bytes an edge, so 2B did not fit. At 1.2B, the calm's freshness p99 was 1.55 s, a lost machine's gap 0.87 s, and 0.96 was proved.
The leader then moved a slow node's checkpoints [onto full disks](bugs/chains-given-to-full-disks.md). At 300M, a lost zone gave a gap of 6.44 s, which was [the client's doing](silent-gateways.md).

## The run at the full size

**The size, the quality and two of the three gaps are met. Freshness is missed, and so is the gap of a lost leader, by 0.04 s.**

Each machine had 8 cores, 32 GiB, 24 GiB of free disk and one node with a cap of 28 GiB. The graph had 6×6 cells with two replicas, and loaded in 706 s. Every stream had 500,000 updates a second,
2,500 claims a second in ticks of 400 ms, and 10,000 readers. Each column is one run of 50 to 90 s, and the benchmark found every answer correct. The first two are of 1e32623c, and the others of d7439c71.

| | target | calm | the hub leaves; the leader's machine is off for 23 s | a zone without the leader is off for 26 s | three machines join | on fifteen: 3M depots beside it | on fifteen: 150 ms a round |
|---|--:|--:|--:|--:|--:|--:|--:|
| freshness p50, ms | | 161 | 346 | 238 | 183 | 150 | 834 |
| freshness p99, ms | 500; 1,000 with the delay | **632** | **2,074** | **634** | **614** | **588** | **1,287** |
| longest gap, ms | 1,000 | 634 | **1,044** | 505 | 541 | 761 | 793 |
| share of the optimum, least | 0.99 | 0.9963 | 0.9961 | 0.9969 | 0.9969 | 0.9970 | 0.9961 |
| proved, least | 0.98 | 0.987 | 0.988 | 0.990 | 0.989 | 0.989 | 0.988 |
| churn, % a second | | 0.25 | 0.21 | 0.19 | 0.23 | 0.23 | 0.12 |
| a claim's answer, p99, ms | | 613 | 1,514 | 636 | 579 | 725 | 1,394 |
| a lookup, p99, ms | | 158 | 4,425 | 2,206 | 142 | 115 | 64 |
| cores | | 33 | 27 | 24 | 35 | 35 | 17 |
| memory; disk at the peak, GiB | | 98; 195 | 104; 184 | 100; 185 | 112; 176 | 100; 175 | 89; 182 |
| the outside checker | | | no rule broken | no rule broken | | | |

The depots' ranking came every 3.3 s, and was at most 9.4 s old. The added machines started 41 s into their stream, and had loaded six cells by its end. The cluster was healthy 25 s after the stream with the lost machine, and 95 s after that with the lost zone.
[where-the-time-goes.md](where-the-time-goes.md) explains the misses.

### What went worse than that table

- **Before the graph had rested,** five minutes after the load, freshness p99 was 1.55 s and the least proved share 0.957.
- **Slower machines lost their cells.** Three did during the load, and five more times one did afterwards. We restarted the nodes, as the status advises, and replaced two machines whose hosts withheld a third of their CPU.
  The calm came after that. The rule that [judges no node during a bulk load](bugs/large-cells-chase-each-other.md) came too late to be tried on a load of this size.
- **The first try with a lost zone ended in 507.** Two disks were low, and four dead workers counted as low too. [That is mended](bugs/false-want-of-disk-space.md), and the table has the second try.
- **The disks are tight.** After a rest, a chain took 1.2 to 1.45 GB, which is about three times a whole cell. All files then took 105 bytes an edge, where the load had peaked at 75.
- **A cold restart** took 25 to 45 s, and about 100 s with 200 jobs to replay.
- One loaded cluster was lost by our own doing. We changed the auction's effort without a new format, so its replay gave other pairs than had been published. The gateways noticed, and cut their answers off.

### What was not run

- **The archive.** Its base alone would not fit one such machine.
- **Lost writes of a power cut.** A machine was cut off and its node killed, but its disk kept what had not been synced.
- Storms, keys, the zone of the leader, and 600 small machines. The method for the largest graphs is still the auction, whose rounds [have not changed](real-size.md).
