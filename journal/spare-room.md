# Admitting only what can be served with one node away

**Problem.** Three nodes that were 61% full called themselves healthy, and published nothing while one was away: no other had room for a second cell.
The only warning came at 90%. We took it for a problem of three nodes, but it is one of any graph without twins that has a cell on every worker.

The options that lost were weighed on paper.

| option | outcome |
|---|---|
| Warn at 45% | The outage stays. |
| Refuse at 45% | It halves the capacity. And the optional memory of betweenness alone takes half of a small node at about 100,000 edges. |
| Never give a graph a cell on every worker | Three nodes would lose a third of their cores, also for graphs that are nowhere near full. |
| **Refuse what no other node could take over, and move a graph that gets there to a smaller grid** | Chosen. Three cells can have half a node each, and two cells a whole one. |

## Where the rule is judged

A check by the leader alone would have changed no format, but a burst of requests passes it together. So the ledger judges, from an entry on that the
leader commits once it sees that the room is there. A log of 0.1.0 has no such entry, and replays with its old verdicts. The same switch exempts an upgraded
or restored cluster that is already fuller: refusing all of its inserts would stop a stream that only replaces edges.

A graph must not go back and forth between two grids. One that is only large still spreads for the sake of the cores, but never to a grid on which it could hold less.

Manual batches are exempt by default. An open one is promised 200,000 updates, and their runs must not depend on when a graph moves.

## What it costs

Edges that share no vertex, with random ids, until the first 507, on nodes of 64 MiB. Then a node with a cell is killed, and one update is sent.
One run each, in the test profile, at a load average of 80 on 32 cores.

| nodes, graph | thousands of edges: without, with | cells: without, with | until that update's result, s: without, with |
|---|--:|--:|--:|
| 3, `compat` | 866, 584 | 3, 2 | none in 15, 2.5 |
| 3, `routes` | 433, 282 | 3, 2 | none in 15, 2.4 |
| 4, `compat` | 1,073, 885 | 4, 3 | none in 15, 1.7 |
| 9, `routes` | 1,412, 1,262 | 9, 8 | none in 15, 3.1 |

## What it does not do

It packs a lost node's cells greedily, the largest onto the emptiest worker. The leader places them by other ranks, so with many graphs it may first have
to shift some. A worker that is gone for good counts as empty until it is drained.
