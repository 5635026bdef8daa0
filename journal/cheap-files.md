# What files cost, and three things that made them cheaper

> Area: faults of workers. Status: current. Summary: what files cost, and three things that made them cheaper

**The targets were 200 bytes of files an update and 30 bytes of disk an edge, with a cold restart within 15 s. The restart is met, and both others are missed.**
At 100,000 updates a second files fell from 1,325 bytes an update to 326, of which the log and the checkpoints are 173. The disk did not shrink.

## Where the bytes went

`planted` with 30M edges ran on five nodes of 2 GiB, in 3×3 cells with two replicas. The target names 150M edges, for which the machine had no room.
A preloaded library added up every write by the kind of its file. These are single runs of the test profile, on three cores of a busy machine, in windows of 25 and 40 s.

| bytes an update, all copies | 10,000 a second: before | after | 100,000: before | after |
|---|--:|--:|--:|--:|
| the log | 93 | 49 | 37 | 35 |
| checkpoints | 4,835 | 780 | 1,154 | 138 |
| outboxes and undo logs, which are never synced | 197 | 445 | 93 | 112 |
| other temporary files | 30,280 | 134 | 28 | 26 |
| all, as the kernel counts it | 35,158 | **1,562** | 1,325 | **326** |
| of that, deleted before it reached the disk | 30,439 | 633 | 122 | 133 |
| peak disk, bytes an edge | 90 | 58 | 68 | 73 |
| cold restart, s | | | 2.5 | 7.7 |

We expected edges to be most of it. At the lower rate, nearly all was something that we had not thought of.

## The changes

- **Prices are copied only when a graph may rest.** One job without updates had counted as a rest, and a slow stream has many. The next job then copied all prices at every step.
  Now it takes 16 such jobs, or one after which the auction is done. This is the whole of the fourth row. Jobs got shorter too: freshness p99 fell from 296 to 147 ms, and twice as many jobs doubled the outboxes.
- **A changed list is saved as a patch.** An update changes one place in each of two lists, and an increment had both lists whole. A spare bit of each link now says that it is unsaved, which takes no memory.
  Increments are still loaded newest first, now place by place. Old increments are valid new ones, so nothing is converted. Both methods share this store. The exact solver's state is packed too, and still saved whole.
- **Checkpoints are rare while they protect no deadline.** With two replicas on up to seven nodes that are all up, a replay is waited for only if two nodes fail. So a graph then works 10 s between checkpoints, and not half a second.
  Once a node is silent the old pace returns. Larger clusters keep it always, as they can lose both replicas of a cell and go on.

The last two were measured only together. At the higher rate checkpoints were nine times rarer, and each was about as large as before.

The price is a longer replay: at a cold restart, when two nodes fail together, and for a node that returns within a second.

## Why not a base and a tail

[The design](facts-and-timelines.md) had a sorted base of the facts, and the cell's updates as a tail. That needs slots and the order of links to follow from the log alone, and the auction frees and moves slots as it likes.
A patch is about as small as a logged update, and needs no second way to load. What it does not give is the small disk.

## What is left

- **The disk.** Each edge is saved at both ends, and a chain is about twice a whole cell. Saving one end needs lists that are sorted in memory, so that the other can be rebuilt in the same order. By arithmetic that halves the links, and sorting takes another third off.
- **The lower rate.** The auction changes prices in every job, whether updates come or not. Those must be saved within the bound on a replay, so the bytes follow time and not updates.
- **Outboxes** alone are over half the target, as each replica keeps all that it sends.
- **A small graph hardly gained.** With 100,000 weighted edges and 1,000 updates a second on three nodes, the kernel counted 2,092 bytes an update before and 2,043 after. The writes themselves were 755 and 577.
  We take the rest for the whole pages that each sync of the log writes again.
- A hub is saved whole whenever one of its links changes, and so is a graph with text ids at every checkpoint.
- A graph with one replica keeps its frequent checkpoints, as its peers wait for every replay.
