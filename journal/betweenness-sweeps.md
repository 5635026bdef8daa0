# Betweenness: searching the core by sweeps

> Area: betweenness. Status: current. Summary: searching the core of a road network mostly without a queue

**The problem.** Dijkstra's algorithm on the core was over 90% of a warm job on roads, at about 110 ns for each vertex and source. Keeping the searches is no use, as 100 changes touch all of them.

A cell's sources are neighbours in the order. When one source scanned the vertices in the sequence in which the last had reached them, only 57 of 22,600 had to be scanned twice.
So the queue was sorting what was sorted already.

Each row is `accuracy roads --vertices 1000000 --grid 4x5 --own-nodes --updates 100`, run at the same time as the old search on a very busy machine. Samples, bounds and best scores were the same in all.

| option | a warm job, over the old |
|---|--:|
| A hierarchy with sweeps for 16 sources at once. In a trial they took a 28th of the time, but building it on each of twenty cells would take 0.6 | not built then. [One cell now builds it](betweenness-hierarchy.md) |
| Scan each vertex's list in the last source's sequence, without branches, and count paths only towards ties | 0.63–0.77 |
| The same, and read 64 lists ahead | 0.72–1.0 |
| **Copy the edges into one array in such a sequence, and use it for about 15 sources** | 0.44 |

We had blamed the heap. But the lists cost as much: each is a miss of the cache, and its end a wrong guess of a branch. The compiler also turned a test of two flags back into two branches.
One array has no lists, and has each edge once. It takes 20 bytes an edge, and is read from the disk if there is no room.

| other graphs, on three cells | old, CPU-s | new |
|---|--:|--:|
| Moscow, `--shared-mib 12`, 100 changes | 7.8 | 3.9 |
| `airports`, 300,000, 100 changes | 5.5 | 2.0 |
| Bremen with `--one-way 10`, cold | 3.6 | 2.4 |
| a weighted grid, 100,000, cold | 15.7 | 9.2 |

A vertex takes 6 bytes more, which halved the samples of a test's cramped grid. A core may now have a 16th of its edges in memory, where an eighth was the least.

**What is left.** Of the search's time, a fifth is the sweep, at 2 ns for an edge in each direction. The queue and the sort have a seventh each, and nearly half goes to adding up flows and laying out the array.
Most of that waits for the edges' flows, which lie in the order of ids. Numbering edges by their vertices might save a fifth, and was not tried.
