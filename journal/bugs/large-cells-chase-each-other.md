# Nodes that were given a large cell were taken for slow, one after another

> Area: the log, disks and recovery. Status: fixed in part.

At 1.2 billion edges on twelve machines, the leader moved cells for twenty minutes without a pause, also while no update came. Disks filled, and inserts got 507.
The rules for a replica that is behind were made for cells of 30 MB, and broke in five ways for cells of a gigabyte.

| cause | fix |
|---|---|
| A copy was judged after 35 s, and fetching a chain took 30. So a node that was given a cell lost all six of its own, to six more nodes. | The time to load is excused, at 4 MB a second. A node that fails with such cells is tried again after 16 minutes, and not after one. |
| One new cell that gained too slowly condemned a node whose other six kept up. | A node that keeps up in most of a graph's large cells is not slow. |
| A bulk load goes as fast as each cell's faster replica, so every slower machine falls behind. Three of twelve lost their cells in each of two loads. | No node is judged while large cells grow by a 128th between two judgements. |
| Jobs without updates follow each other at once, so no replay could gain on them. | They take a quarter of the time while a large replica is behind, from two seconds after the last update. |
| A replica that was behind kept all early checkpoints off, lest they overtake it. On three nodes with 30M edges, none became stable for 50 s. A second kill then stopped results for 15 s. | One that is far behind gets a checkpoint to start from. One that is behind by less than its cell takes to load makes the next checkpoint itself. |

The fixes were not measured one by one. Two loads of 2 billion edges ran with some of them and without the third, and neither filled a disk.

On a quiet machine with 50M edges, the second kill had given a gap of 21 s, and now gives [under one](../earlier-figures.md#release-040-beside-030).

**What is left.** On a busy machine, the two kills still gave a gap of 13.7 s: the checkpoint was ordered, and took 19 s to become stable.
A machine that stays a third slower than the rest can still lose its cells. Only a restart, or 16 minutes, brings it back.

**Tests.** Those in `leader/stragglers.rs`, and `jobs_without_updates_give_way_…` in `cluster-state`. No test shows that a replica which is a little behind makes its own checkpoint.
