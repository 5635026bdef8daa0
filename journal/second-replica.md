# A second replica in room that is left over

> Area: the matching. Status: current. Summary: a second replica on a few large nodes, in room that is left over

**Problem.** Below eight nodes a matching had one replica, so that the nodes held more ([twins.md](twins.md)). That was decided for nodes of 64 MiB,
whose cells are rebuilt in a moment. On five nodes of 6 to 12 GiB, with 50M to 500M edges, a killed node stopped results for 1.3 to 14 s, while most of the memory
was idle. The target is no gap over 1 s, with no room lost.

## The options

| | room | what changing the count costs | |
|---|---|---|---|
| Default to `replicas: 2` on large nodes, and move a full graph to a layout with one | the same, after a move | A move stops results while the graph is copied: 30 s at 150M edges. It would come just when the cluster is full, and again at every upgrade. Three nodes would also have one cell, and use one core of each. | not built |
| Keep a spare copy that only the leader knows of | the same | Nothing, and no new entry. But the log takes such a copy for one in transit, health ignores it after a restart, and quotas do not count it. | not built |
| **Choose layouts for one replica, and change the count in place** | the same | One entry, `SetReplicas`. The new copy catches up in the background, and upkeep drops an old one. | chosen |

So the planner's choice of grids is untouched, and a cluster that was full under 0.3.0 finds no room for a replica and goes on as it was.
A replica is added at up to 60% of a node or a quota, and dropped above 80%. Those two figures are a guess at a gap that is wide enough, and were not tuned.
Whatever is about to be refused for want of room first has all such replicas dropped. Working out which one is in the way would need the search of every kind of request.

In the simulation, nodes with 8 MiB of room took 160,500, 223,500 and 274,500 lone edges by default (three, four and five nodes), and 160,500, 225,000 and 274,500 with `replicas: 1`.
The one difference is one request, and each move draws a new hash.

## Measured

    roundhouse bench city --edges 5M --nodes 3 --memory 1GiB --rate 50k --duration 45s --settle 5s FAULTS
    roundhouse bench dense --edges 30M --nodes 5 --memory 2GiB --rate 100k --duration 80s --settle 10s FAULTS
    roundhouse bench planted --edges 100M --nodes 3 --memory 6GiB --rate 50k --duration 80s --settle 10s --fault-every 20s FAULTS

`FAULTS` is `--fault kill,pause --victim worker,leader --quality-samples 0`. These are single runs, against 618eb018, with all nodes and the benchmark on three cores of a machine
at a load average of 50 to 190. The files of `dense` and `planted` were in memory. All results were correct.

| before → after | `city`, solved exactly | `dense`, 2×2 | `planted`, 1×3 |
|---|--:|--:|--:|
| worst gap, a worker killed, s | 0.05 → 0.04 | **1.25** → 0.27 | **2.64** → 0.78 |
| a worker paused | 0.50 → 0.50 | **1.17** → 0.40 | **2.24** → 0.50 |
| the leader killed | **1.31** → 0.65 | **1.85** → 0.67 | **3.23** → 0.64 |
| the leader paused | 0.72 → 0.67 | **1.55** → 0.71 | **2.37** → 0.73 |
| CPU-s a million updates, faults included | 13.5 → 17.7 | 12.6 → 14.6 | 32.9 → 41.3 |
| CPU-s for the load | 16 → 28 | 42 → 73 | 164 → 260 |
| the load, s | 10.5 → 10.4 | 12.5 → 19.3 | 64 → 86 |
| memory of all nodes before the stream, MiB | 236 → 372 | 448 → 778 | 1,142 → 2,194 |
| healthy after a node's return, at worst, s | 0.3 → 6.3 or more | 0.5 → 5.9 | 1.2 → 14.6 |

The victims are drawn at random, and before the change most of `city`'s did not have its one cell. What is left after the leader's loss is the election.
A stream costs 16 to 31% more CPU, and a load 60 to 75% more. A node that returns now replays behind its peer replica, so it takes longer to be healthy,
and a second failure in that time still stops results. After the first kill in `city`, the cluster was not healthy within the 7 s before the next fault.

One more run of `dense` with two replicas had its files on the machine's busy disk. Its first two faults left gaps of 0.97 and **1.01 s**, and *acknowledgements* took
up to 7.7 s. Its other six gaps were 0.06 to 0.77 s. We take the disk for the cause, but did not prove it. Nothing was run at 500M edges.

## What was wrong at first

- We expected a replica to return as soon as deletes had made room. It needs the room of a replay from the stable checkpoint, so it returns after the next one.
  A graph that takes no further updates makes none, and stays with one replica until it does.
- A backup notes what all replicas take, and a restore starts with one. It would have been promised twice its room, so the leader halves that.
- We tried to give a move's new cells both replicas at once (b2dfc8a3, with `TRIAL` set to `k90`). That works for a small graph in the simulation, whose cells otherwise have one for 0.75 s.
  But a real graph moves when it has become large. With 3M lone edges on three nodes of 1 GiB, the trial's new cells still began with one replica, so it was taken out. We take want of room beside the two old ones for the cause.
  `a_graph_with_two_replicas_keeps_two_through_a_move` is expected to fail.

## Rescues

When a cell has no replica left, its stand-in went to the node that evened out the load, which often had to fetch the checkpoint: 5 to 6 s at 500M edges.
From 64 MiB, a cell now goes to a node that has the stable checkpoint, if one has the room, and balance moves it on later. We did not measure that gain by itself.
