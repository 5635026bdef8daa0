# Many graphs

> Area: the log and its batches. Status: current, with older figures. Summary: a catalogue in the log, whom a batch waits for, and what an idle graph costs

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

## Hundreds of busy graphs

The target was 1,000 graphs of 20,000 edges, each with 200 updates a second, on five large nodes, with a freshness p99 of 250 ms. A cluster took only 256 graphs, and its cap on results kept the jobs of 200 over a second apart.

Both caps now grow with the memory of the smallest log node or gateway, from format 17. Results are paid for out of the allowance for the allocator's waste. Taking them from the cells' room would have left a full cluster unable to upgrade.
The pause is also a millisecond for each busy graph, up to 125, or a few hundred graphs would fill all cores with tiny jobs.

With the caps lifted, whatever looked at all graphs for each of them came to the top. Three profiles of 1,000 graphs, one after another, showed these. The shares are of all nodes' CPU. The changes were not timed one by one.

| what | share | now |
|---|--:|---|
| Each result was an entry, and each entry woke every relay's call | foreseen | Reports share an entry. A write wakes only its graph's calls, and a few updates wait for their close. |
| Each copy counted all earlier graphs' cells at each placement | 2.3% | It stops at two. |
| The leader ranked nodes for every copy twice a second, and searched a list for each copy's version | 3.8%, all on its loop | Graphs take turns at balance, and the versions have an index. |
| Each stable checkpoint was an entry and a placement, and all graphs saved at once | not told apart | They share an entry. A close has a few checkpoints, and waiting for other graphs is not counted as work. |
| Each new relay asked for the whole status | not told apart | It asks for one number. |
| The feed's cache added up all its entries for each new one, and held too few | 3.9%; 16% under small writes | It keeps a sum, and grows with memory. |
| The headroom looked up each copy's graph three times, after most entries | 2.6% | It takes one list of those that are leaving, and outlasts a write. |

A cluster state with over 16,384 results is also saved less often, as the log stands still for that.

Five nodes of 32 GiB shared four cores with other work, at a load average of 75. Each graph had two writes a second. These are single runs of 20 and 25 s, and their results were not checked.

| | cores | updates a second | acknowledgement p99, ms | freshness p50; p99, ms |
|---|--:|--:|--:|--:|
| 200 graphs, release 0.3.0 | 1.87 | 40,000 | 604 | 1,387; 2,563 |
| 200 graphs, now | 1.86 | 40,000 | 65 | **95; 191** |
| 1,000 graphs, now | 3.3, all there was | 99,000 of 200,000 | 12,600 | 6,900; 13,600 |
| the same at a load average of 43 | 3.7, all there was | 192,000 | 1,350 | 883; 2,209 |

**So the target is shown for 200 graphs, and not for 1,000.** Those would need about nine such cores. The leader's loop had 0.46 of one at 200, with its share of the cells and clients, so it may be the next limit.
The last profile is flat, with switching threads at 11% and the matching's search at 2%. Each job is still a call for its feed, a page, a step and a report, for each replica. One feed and one report for a whole node would be the next step.

## What is left

- Memory is shared without quotas. Before a gateway's [graphs took turns](intake.md), and beside 24 writers that flooded another graph on three nodes, a small
  graph's insert was readable after 0.5 s in the median, and 1.25 s at worst.
- `compat` and `routes` are never called idle: their clients may wait in either for any receipt's batch, so they follow the others about once a second.
