# Reading edges as of a batch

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

## Explaining

`explain=true` is a read of eight edges, and ordinary lookups of their other ends at the same batch. Prices change in every job, so we keep them out
of the view, and show them as the cell has them now. They are the one part of an answer that two reads of one batch may disagree on.

## How it is checked

A client of the simulation reads the vertices that the latest requests name, and every answer is compared with the log's graph at its batch. With
the undoing switched off, 36 of the first 40 seeds fail.
