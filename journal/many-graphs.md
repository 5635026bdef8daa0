# Many graphs

**Problem.** A cluster had two graphs, whose ids, policies and routes were written into five crates. Clients now create and drop them by
name. Three nodes of 64 MiB must take 32, an idle one should cost next to nothing, and a busy one must not starve the others.

The times below are from one run each, on three cores that other builds shared, before the matching had weights. Only large differences
mean anything.

## Where the list lives

The options were weighed on paper.

| option | why not |
|---|---|
| A log for each graph | Each has its own elections, syncs and heartbeats. A producer's `seq` and the nodes' room span all graphs. |
| The configuration file | A node that missed an edit would build another measure than its twin, against P6. |
| **Entries in the one log, with ids that are never used again** | Chosen. A write that races with a drop has a place before it or after it. |

## Whom a batch waits for

With one matching, a close waited until its cells were free. The simplest rule for many is to wait for all that have updates.

| p99 of freshness, in ms, on 9 nodes | wait for all (7f60f8c) | **give jobs to those that are ready** (73cbf99) |
|---|--:|--:|
| `dense`, 2M edges, 50,000 updates a second, alone | | 119 |
| the same, beside 30 small busy graphs | 230 | 212 |
| those 30 | 223 | 213 |
| `dense`, 500k edges, 10,000 a second, `--round-delay 150ms`, beside 10 | 1,717 | 1,723 |
| those 10 | 932 | 264 |

On a fast network they are equal. As soon as one graph is slow, the first rule makes all slow. The price of the second is that a matching may
skip a batch that touched it, as betweenness always could. Repeat with `roundhouse bench dense --neighbours 30`.

The step from 119 to 212 ms is on purpose. Every result stays readable for a minute, on every log node and gateway, and we allow 12,288 of them.
So the pause between a graph's jobs grows with the number of busy graphs, to 185 ms at 31.

## What an idle graph costs

We guessed that a graph without updates sends nothing. But each relay keeps calls waiting at the log, and each cell asks its relay once a
second, in case a lone update's messages were lost. Frames in a simulated minute on three nodes:

| | frames |
|---|--:|
| no created graphs | 10,370 |
| 30 idle ones on full grids, asking as before | 32,216 |
| **30, which the board calls idle** (115fe0e) | 10,520 |

Heartbeats bring every change of the board, so nothing else has to be repeated. The first update after a rest was published in 24 to 34 ms,
against 32 without one.

## What a small graph costs

At first a new graph got the full grid, and 32 of 1,000 edges did not fit three nodes: each cell of betweenness claimed over a mebibyte.
Now it starts as one cell, and [moves](../docs/growing.md) when it has grown. 24 matchings and 8 route graphs take a node from 19.5 to 23.2 MiB.

Three things that were sized for two graphs showed only with dozens:

- Each cell had its own allowance for letters that come early. 34 graphs on full grids, flooded with deletes while a node replayed, took a node to
  64.9 MiB. The allowance is now the node's. With 90 graphs of one cell each, the peak was 43.6 MiB before that change and 42.6 after, so small
  grids did most of the good.
- The leader made one checkpoint stable at a time, with a pause between them, and the log cannot be cut before the last.
- The simulation's `--tenants` drops and creates a name while gateways are cut off. A gateway then refused good lines with 400, or a read with 404,
  by the rules of the graph that was gone. It now asks the leader before either, and answers 503 if it cannot.

## What a write costs beside many

Each insert packed all cells onto the nodes anew, on every log node, and each entry aged all results, looked for idle graphs and sought the log's head.
The leader also planned the next close, and checked each gateway's news, over all graphs after every entry.

| idle graphs, on five nodes and four busy cores | 0 | 50 | 250 |
|---|--:|--:|--:|
| before: µs of the leader for a write; writes a second | 42; 19,500 | 85; 11,600 | 384; 2,600 |
| now | 42; 14,400 | 50; 11,300 | 60; 12,100 |

Those are single runs, and the rates vary with the machine's other work. The changes were not measured one by one.

The sums are now kept in `totals.rs` until an entry that is no request. Inserts are judged against a *headroom*. Remembering that the packing succeeded with more
would have been wrong, since a greedy packing can fail with less. So the headroom comes from a bound under which it must succeed: the emptiest of some hosts has at least their mean.
An insert that needs more gets the exact verdict, so old logs replay as they did. Tests apply each entry both ways, and compare the answers and the bytes of the states.

Closes and results still look at all graphs, and so does an insert in a cluster that is nearly full, or to a graph that was idle.

## What is left

- Memory is shared without quotas. Before a gateway's [graphs took turns](intake.md), and beside 24 writers that flooded another graph on three nodes, a small
  graph's insert was readable after 0.5 s in the median, and 1.25 s at worst.
- `compat` and `routes` are never called idle: their clients may wait in either for any receipt's batch, so they follow the others about once a second.
