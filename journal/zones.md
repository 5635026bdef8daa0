# Machines that fail together

> Area: faults of workers. Status: current, with older figures. Summary: machines that fail together: a whole zone, or a random tenth

**Problem.** In an outside run of 4ee9d62 with 600 workers on 300 machines, a tenth of the machines were cut off for 10 s, and all
results stopped for 12.6 s. Copies were kept on different machines, but nothing knew of racks or zones. The targets are no gap over 2 s
when the leader's zone is cut off, and none over 5 s for a random tenth.

## A zone

A zone is one more thing that fails as a whole, so it became the first field of the rank by which the leader places every copy, before the
machine. Moves, drains and new graphs all use that rank. The roles, and the deputies that gather heartbeats, go to the zones in turn.

| choice | instead of | why |
|---|---|---|
| Spreading comes before an even load | the reverse | The promise is about zones. The price is that a small zone's workers fill up first. |
| A checkpoint needs as many zones as have working nodes, and never just one of three | always three | Then the log could not be cut while a zone is down. |
| The zone with the most free seats is seated first | the order of the list | Otherwise the last free seats can all be in one zone, where no pair of replicas fits. |

We expected the heartbeats to matter. The deputies were the last nodes of the list, so with hosts listed zone by zone they were all in one
zone. But the gap in the simulation is no longer without that change: 1.13 s both ways on 600 nodes, since replicas need no leader's
decision to carry on. We kept it, so that a lost zone does not make the other two look silent.

## A random tenth

Replicas in different zones are no help against a fault that ignores zones. We drew 10,000 random tenths of the machines against the first
placement of 600 nodes in three zones:

| replicas | copies of a checkpoint | cells | some cell loses all replicas: 300 machines | 600 | and all copies: 300 | 600 |
|--:|--:|--:|--:|--:|--:|--:|
| 2 | 3 | 256 | 79% | 93% | 19.4% | 21.5% |
| **2** | **4** | 256 | 79% | 93% | 1.6% | 2.4% |
| 3 | 4 | 169 | 9% | 15% | 1.3% | 1.4% |

So a takeover is the usual case, and one time in five there was nothing to take over from: results then wait for the cut to end. A third
replica costs a third of the capacity, and a fourth copy only disk and traffic. The fourth is now the default from 200 nodes, unless they
share one computer and so one disk. What is left, one case in forty, still waits. We did not find a better placement: each node runs one
cell, so there are as many different sets of copies as cells, however they are chosen.

The leader also waited 15 s more before any takeover once an eighth of the workers were silent, in case the trouble was its own. A tenth
and a few late heartbeats pass that. Work that a job waits for now gets that patience only if *half* are silent. And the allowance for a
late heartbeat, 1.2 s on 600 nodes, no longer applies when several replicas are all silent.

We took that 15 s for the cause of the 12.6 s, and could not show it. In the simulation a tenth does not reach the eighth (2.36 s with the
old rule), though a fifth does. A cell with all three copies cut off would give the same 12.6 s. Both are mended, and we cannot say which it was.

## Measured

The longest wait for a result in the simulation, where a replay takes no time (`crates/testing/sim/tests/zones.rs`, three copies of a checkpoint):

| fault | 64 or 100 nodes | 600 nodes |
|---|--:|--:|
| the leader's zone is cut off | 1.40 s | 0.78 s |
| a tenth that has all replicas of a cell, with the allowance | 1.17 s | 2.35, 2.09, 2.15 s |
| the same without it | 0.87 s | 1.18, 0.94, 1.03 s |

On real processes, with the allowance, on three cores of a busy machine. The nodes were paused for 10 s, and all answers were correct.

    roundhouse bench dense --edges 3M --nodes 60 --rate 20k --settle 3s --duration 80s --quality-samples 0 --up-arg=--batch-pause=250ms \
        --fault pause --fault-every 16s --fault-for 10s --victim tenth      # or --victim zone --up-arg=--zones=3

| fault, five times | longest gap, s |
|---|---|
| the leader's zone, 20 of 60 nodes | 1.25, 1.29, 1.29, 1.27, 1.25 |
| a random tenth | 0.27, 0.50, 0.50, 0.29, 1.16 |
| both replicas of a cell, by hand: 20 nodes, 4M edges, 100k updates/s | 1.91, 1.08, 1.15, 1.02, 1.15 |

A takeover also has to fetch a checkpoint and replay from it, which grows with the cell. That is not measured here at the real size.

## Three replicas

With three, every replica at first posted every message to all three of its receiver. They now keep to [their own planes](twin-traffic.md),
as two do, and a replica stands in when either of the others is late. One worker's messages in 5 simulated seconds: 2,427 with two
replicas; with three, 7,455 before (4e1a72c) and 3,379 after.
