# Keeping the space of the next checkpoint

> Area: faults of workers. Status: current. Summary: each disk's peak from measured sizes, and writes, moves and checkpoints that follow it

**A cluster now stops inserts while its next checkpoints, its deletes and a lost node's work still fit. That is at about half of a disk.**

## The problem

Plain loads, deletes and moves [filled the disks for good](bugs/own-files-fill-the-disks.md). Only a stable checkpoint frees the log, the outboxes and the checkpoint before it, and it is written beside them all.

## Where the sizes come from

| option | outcome |
|---|---|
| A larger fixed reserve | On paper. It is either too small for a large graph, or refuses a small one on a well-used disk. |
| The cells' memory, which the cluster state knows | On paper. It has working memory and surcharges, and lacks the views. An exact graph that was charged 480 MiB had checkpoints of 60 to 90 MiB, and one with long names 155 MiB for 201. |
| **What the workers' files take, and the log since** | Chosen. Heartbeats bring two figures: the newest checkpoints and the temporary files. Nodes with one host and one device add theirs up. |

A byte of the log counts as eight in the next checkpoint, and as six in temporary files until those are reported. Too high a figure costs only an earlier checkpoint and a 429, as a 507 is given by the sizes at rest.
The log's part is capped by the cells' memory, so a stream that only changes weights is not held to it.

| who | must leave |
|---|---|
| the workers' files | the log's reserve, a 64th of the disk and at most 32 MiB. So a drop and a purge are always logged |
| claims | that, and the next checkpoints |
| deletes | those, and the temporary files once more |
| inserts | those, the disk's reserve, and [the pairs that the graphs could come to have](bugs/capacities-fill-the-disks.md) |

Without room, a graph may still log 64 KiB for each checkpoint, or one bulk request. One `delete_right` can remove millions of edges, which no admission sees, so the undo log forgets a job that would take a third of what is free.
Edges of the batches before that job then cannot be read.

## Moves

A move cannot be called off, as later updates are packed for the new grid. So it must be known to fit. An export has 2,000 bytes an edge with long names and about 20 without, so no factor serves.
If the most that it can be does not fit, the old cells write their exports into a file that keeps only its length. A graph whose move does not fit stays where it is, and gets 507 once its memory is full.

## What went wrong on the way

- **Chains.** We first reserved two thirds of a chain. Frequent checkpoints then made chains long: 272 MiB for cells of about 120, on a disk of 400. With a node lost, deletes got 429 for the two minutes that we waited.
  A chain also keeps what was deleted for a whole lap. On a short disk checkpoints are therefore whole, and take exactly two cells at their peak.
- **Stale sizes.** In the simulation, 36,000 edges were published before any heartbeat told of their 4 MB of views, and so counted for nothing. Results now count as unreported for up to a second.
- **A lost node's files** vanished from the sum just when another node had to make them again. The leader remembers them until all cells have caught up.
- **A 429 that never ended.** The leader judges a refused request again after it has let go of its records. It then seemed small enough, and was told to come back.
- **One checkpoint frees little.** The log and the outboxes drop only files that have a successor, so it takes three, and three more once the minute of results has expired.
- **Found later:** [a checkpoint far larger than its estimate](bugs/pending-checkpoint-holds-the-disks.md), [a passing 507](bugs/passing-507-after-a-checkpoint.md), [another under manual batches](bugs/passing-507-in-a-manual-batch.md), and [handovers onto short disks](bugs/handover-fills-short-disks.md).

## What it holds

Three nodes, loaded until 507. These are single runs, and no cell failed in any.

| graph | each disk | edges at the 507 | least free space, MiB |
|---|--:|--:|--:|
| lone weighted edges, nodes of 512 MiB; then a node lost, all deleted and loaded again | 400 MiB | 1.24M | 64 |
| names of 105 bytes, nodes of 256 MiB, whose move did not fit; then all deleted | 600 MiB | 442,000 | 13 |
| ten weighted edges to a load, nodes of 3 GiB; then a node lost, and deletes for three minutes | 2 GiB | none by 45M, and a 429 for one request in six | 389 in the load |

A whole checkpoint took 0.4 to 0.5 of its cells' memory with numbers, and 0.8 with those names. `roundhouse plan` allows each keeper three of them, for a move, and four times as much with text ids.
It adds half the memory for each replica's temporary files, and 1 GiB. That is about twice what the 45M edges needed, which moved while they were few.

## What is left

- If the estimates fail, or another program takes the space, a move waits until there is some. Deletes then get 429, and only a drop with a purge frees anything. A pending checkpoint that [does not fit twice](bugs/checkpoint-that-never-fits.md) is given up, unless batches are manual.
- A job of betweenness is [charged only](bugs/betweenness-scratch-is-not-charged.md) what the node's temporary files take at that moment.
- Nodes that share a disk under different hosts, as in containers, are not added up.
- Until all nodes run format 18 the leader has no sizes, and goes by the log and the reserve.
