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

## A busy neighbour

We guessed that graphs could share without any rule. Here a graph of 2,000 edges inserts and deletes 20 at a time on three nodes, beside another that
takes all it can. One run each, on four cores that the writers shared.

| the neighbour | the small graph, before | after (aeaee16) |
|---|---|---|
| inserts until it is full, and goes on trying | 507 for all of 463 requests | all saved; readable after 0.09 s at worst |
| has 24 writers of 1 MB requests | readable after 0.34 s in the median, 1.27 s at worst | 0.05 and 0.11 s |
| the same, as a graph of routes with long jobs | 429 for up to 5.6 s, as its reservations took all room | 0.16 s at worst |

Fixed quotas would make somebody say how large each graph will be, and equal shares would keep one large graph from the cluster that it was bought for.
So a graph leaves a sixteenth of its own size free, as ports do in a switch's shared buffer. That cost the largest graph 4% of its lone edges, and 7% with twins on three nodes. The log has the same
rule, which only a unit test reaches, as its limit is a gibibyte. The wait in the second row was not for the cells, but in the gateway's one queue for memory, so a sixteenth of that
memory is now for requests that fit it at once.

A small matching reserves about 3 KB for a lone edge until its working memory is whole, and takes a sixth of that. So beside a full neighbour it can send a few hundred edges
at a time, and not a thousand.

## What the catalogue cost

    roundhouse bench dense --edges 50M --nodes 128 --memory 64MiB --rate 500k --duration 20s --settle 3s --quality-samples 0 --seed 1

Four runs of each commit, in turn, on an idle 32-core machine, with the first matching. The host took CPU from the first pair, which is the worst of each.

| median (least to most) | before (a9de0d0) | with the catalogue (1668f70) |
|---|--:|--:|
| freshness p99, ms | 138 (135 to 315) | 143 (140 to 165) |
| load, s | 7.7 (7.5 to 8.7) | 7.6 (6.8 to 7.8) |
| CPU of the whole run, s | 440 (423 to 511) | 441 (426 to 458) |
| CPU for a million updates of the stream, s | 9.3 (8.9 to 14.1) | 10.0 (9.7 to 10.6) |

Every median is inside the other commit's range, but in the three quiet pairs the catalogue was 2 to 7 ms slower, and its stream took 5 to 14% more CPU. Its
stream began before the climb after the load had ended, as a first result that undid 6% of the pairs shows, and the whole run's CPU is the same. So that may be work that was only done later.

## What is left

- `compat` and `routes` are never called idle: their clients may wait in either for any receipt's batch, so they follow the others about once a second.
