# Reading edges as of a batch

> Area: clients and operators. Status: current. Summary: a vertex's edges as of a batch, while its cells have gone on

A read must show a vertex's edges exactly as of a published batch, from all the cells of its row or column. But a cell has only its live
graph. It runs ahead of what is published, and applies the open batch as it arrives, which under manual batches may go on for hours.

| option | why, or why not |
|---|---|
| read at a job's end that the cells agree on | there may be no next job, and by then an open batch has been applied. Holding pages back would undo the weighing of an open batch |
| all edges in the view, which keeps every readable batch anyway | it asks nothing of a cell. But each update is sorted and merged twice more, and checkpoints hold each edge three times |
| the live edges, with the later changes undone from a log | an update costs 24 bytes, appended. But a cell must be able to list a vertex's edges at any moment |

We use both of the last two, and did not build the first. The **matching** has the adjacency lists and the short steps that an undo log needs,
and the update rate that rules out the view. **Betweenness** is the other way round: its store has no index by vertex, a job owns that store for
seconds or minutes, and its updates are few. A measure says which with `EdgeSource`.

The undo log is an `Outbox`, which already was a checksummed scratch file that is read from a job on and dropped from its old end. It keeps 32 to
64 jobs, which is why the route takes no `batch`. It is not saved: a replay makes it again.

## A hub

The set of edges that changed since the batch can be as large as the hub, so it cannot be kept in memory to filter the live ones. Instead the answer
is a sum: live edges, plus each change's old side, less its new side. A pass keeps the sums of only the heaviest thousand or so. If too many of
those cancel out, further passes go on from there with 49,000 each, in 1 MiB.

A reader holds the cell while it lists the live edges, so hubs take turns, one to a node, with a rest of 30 ns for each edge in between. Other
vertices do not wait for that turn, and readers of the same hub and batch share an answer.

## What it costs

All of this was measured on three cores of a machine whose load average was over 50, so the times are only upper limits.

- **Writes.** In a profile of `bench weighted-dense --edges 2M --nodes 16 --rate 20k`, recording the changes took 0.16% of the samples, and all
  checksums together 0.3%.
- **Reads.** With `--edge-reads 500` in that run, which saturates the cores, they took 54 ms at the median and 214 ms at p99, and all 10,000 were right.
- **A hub of 5M edges** on 128 nodes of 64 MiB, read by 16 clients without a pause: 31 ms at the median and 164 ms at p99 for 100 edges, and 303 and
  777 ms for 10,000. No node's peak rose, from 43.2 MiB.
- **Holding up jobs.** With that hub in one single cell, and the earlier matching, whose jobs on it were nearly free: a write took 3 ms to show at the
  median without readers, 4 ms beside 16 readers of 100 edges, and 13 ms beside 16 of 10,000. The worst was 99, 110 and 131 ms.

At first a gateway had one queue for the memory of all these reads. Sixteen readers of 10,000 of a hub's edges then made a read of one edge take 2.8 s. Now
every read begins with 128 edges, and only a vertex that has more goes on to a second queue. The small read took 1 ms at the median and 103 ms at p99.

The reverse is not solved: a reader waits while its cell is in a step. While one cell's jobs took 0.9 s, its reads took 115 ms at the median.

## Explaining

`explain=true` is a read of eight edges, and ordinary lookups of their other ends at the same batch. Prices change in every job, so we keep them out
of the view, and show them as the cell has them now. They are the one part of an answer that two reads of one batch may disagree on.

## How it is checked

A client of the simulation reads the vertices that the latest requests name, and every answer is compared with the log's graph at its batch. With
the undoing switched off, 36 of the first 40 seeds fail.
