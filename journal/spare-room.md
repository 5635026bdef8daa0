# Admitting only what can be served with one node away

> Area: memory and growth. Status: current. Summary: admitting only what can be served with one node away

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

## Lean layouts

Two nodes cannot hold what three did, so a third is the price as long as an edge takes the same memory. That was too much: a route graph of 473,000 edges, which 0.1.0 took on three nodes
of 64 MiB, got 507. It needs 32 MB in each of two cells, and a node that stands in has 30.

| option | outcome |
|---|---|
| Exempt betweenness, which then waits for the node | On paper. It is the outage that the rule is there to prevent |
| Charge less for the overheads of empty graphs | On paper. They are up to 6 MiB of 35, and all of it would barely be enough for that one graph |
| Give every cell less working memory | On paper. Graphs that fit today would stop contracting, for nothing |
| Stop a cell's memory at three quarters of its node, until it needs more | On paper. The ceiling on reservations has two slopes and this needs three. With two, a full node's neighbours get 507 sooner |
| Let a stand-in displace a matching's second replica | Not built. It would gain up to a fifth on eight nodes, and nothing below |
| **Move a graph that is full to a layout with less working memory** | Chosen. It costs nothing until the alternative is 507, and it is an ordinary move |

Betweenness gets 76% of its memory, as counting a whole load's degrees takes 66 of an edge's 100 bytes. A matching gets a quarter of its working memory. Thousands of lone edges on nodes of 64 MiB, one run each:

| nodes, graph | no spare room | spare room | and lean | until a result with a node killed, s |
|---|--:|--:|--:|--:|
| 3, `compat`, either method | 865 | 584 | 710 | 1.3, 1.7 |
| 3, `routes` | 433 | 282 | 375 | 19.5, which is a whole job on busy cores |
| 8, `routes` beside 60,000 edges of `compat` | 1,270 | 680 | 900 | |

The route graph now loads, and ranks its port 58th in all of eight results, as it did on three cells. We have not measured what being lean costs other graphs in accuracy, or a matching in a storm.

**Wrong guesses.** At first only what betweenness *needs* was cut. On eight nodes its optional memory is the larger figure, so the lean layout gained nothing and was never taken. And at first small matchings became
lean too. Sixteen of them then held so much that their backup did not fit an equal cluster, in which each starts with all its working memory. Now a graph must have a quarter of a node, unless it [makes way for one that has](bugs/small-graphs-crowd-a-large-one.md).

**Why tests turn the rule off.** Six fail with it on. Five set up a state that it forbids or undoes, such as a full graph on every worker, or show a known issue that it hides. The sixth, with 960,000 routes on eight
nodes, showed a real loss of nearly half. The matching's replicas are on every node there, so a stand-in has less room than the graph's own nodes. And the next smaller grid has six cells, some of them on log nodes, and holds no more.

Two of the older reproductions still need `--spare-room off`. Both stop while they fill their cluster by ordinary inserts, to which no exemption applies.

| it wants, on three nodes | two nodes can serve | why |
|---|---|---|
| three hubs with 900,000 edges, at 64 MiB | 880,000 | once restored, they leave the status saying that results would stop without node 0 |
| 16.8 million vertices, at 264 MiB | 11.8 million | those take 424 MiB, so all would take about 600. Two nodes have 528 in all |

With only its source exempt, the first is restored into a cluster with the defaults, and leaves the warning. So were eight clusters that were 98% full.
But a restore could be [refused a new graph](bugs/restore-refused-the-spare-room.md), which is mended.

## What it does not do

It packs a lost node's cells greedily, the largest onto the emptiest worker. The leader places them by other ranks, so with many graphs it may first have
to shift some. A worker that is gone for good counts as empty until it is drained.
