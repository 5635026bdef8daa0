# Storing a cell's edges

> Area: the matching. Status: current, with older figures. Summary: how a cell holds its edges, and how many it holds

A cell must find an edge, and walk a vertex's edges from either end, for degrees from 1 (`wide`) to 455,000 (the hub). Room is
reserved before a write is acknowledged, so what counts is an insert's *worst* cost, and nothing may double. And a job touches a
few thousand scattered places in a cell that has gone cold since the last, so its time is cache misses.

| option | bytes an edge | outcome |
|---|---|---|
| A hash set of edges, and a list a vertex | over 24 | On paper: tables double, and hold both copies meanwhile. |
| Linked chunks a vertex | 11 on `dense`, 64 at worst | On paper: deleting one of a hub's edges is a linear search. |
| Two B-trees of 48-bit keys | 16 to 24 | On paper: half-empty pages must be paid for. |
| Sorted leaves of 4-byte links, shared by 64 vertices | 8, and 11 at worst | Built first, and last seen at 3b1930b. |
| **A head a vertex, and lists in slabs by length** | **9, and 10 at worst** | Chosen, at ee09863. Only a hub has sorted leaves. |

A pair is a flag on its edge, so there is no table of mates. The index holds no ids, so to grow it is thrown away first and built
again. Every queue is one bit a record: a storm, which reserves nothing, cannot make one grow. `tests/room.rs` holds every cell to
its reservation with a counting allocator, at every step.

## Why the shared leaves lost

They needed no pointer a vertex, and a hub was no special case. But every question about a vertex, even whether it had any edge,
was two binary searches, and every fourth insert called `realloc`. Looking vertices up in bunches had already taken an update from
2.0 to 1.05 µs, and we took the rest for misses of the TLB. That was wrong: huge pages gained only 17%, and loading, with a far
warmer cache, still took 0.4 µs an edge.

Now a vertex's *head* gives its degree in one load, holds its link if it has only one, and otherwise points at one unsorted list.
Lists of about one length share a slab, where the last fills any hole. Three other changes came in the same commit, so the gain is
theirs together: an index whose bucket is a cache line, prefetch instructions in place of loads that were thrown away, and
clearing a deleted vertex's own list at once.

    study dense --edges 16000000 --grid 4x4 --jobs 60 --checks 1 --edges-per-update 1000     # and wide, with 6000000

Thread CPU time in µs an update, three runs of each side by side, on a machine with three times as much work as cores. Quality was
the same to three places.

| | shared leaves, 3b1930b | heads and slabs, ee09863 |
|---|---|---|
| `dense`: applying | 1.47, 1.13, 1.42 | 0.60, 0.52, 0.61 |
| `dense`: the job's steps, whose code did not change | 1.78, 1.59, 1.86 | 0.95, 0.89, 1.05 |
| `dense`: applying the load | 0.60, 0.60, 0.58 | 0.21, 0.24, 0.23 |
| `wide`: applying | 2.79, 2.46, 2.24 | 1.14, 0.89, 0.84 |
| `wide`: the job's steps | 9.65, 8.92, 8.06 | 6.08, 5.08, 4.73 |
| a cell's room on `dense`, MB | 20.7 | 20.1 |
| on `wide` | 26.9 | 28.2 |

Half of the workload's departures are one update that deletes a hundred edges, so an update of `dense` is about 1.3 edges. What is left
is mostly the time that prefetches take to be issued.

## A byte a vertex is 1.3 MB

The hub's cell of `wide` on 11×11 has 1.3M records, and 925,000 of those have one link. The head added two bytes to a record, and
the search's prices three more. Between them they took that cell from 45 to 52 MB by our arithmetic, where a node has room for 50.

A lone link lives in its head and takes nothing, but we still charged 5 bytes for it. That was because a deletion reserves
nothing, and a broken pair needs 8 bytes until it is announced. Since 06cab2e the broken pair stays in the head that its link
left, as a *ghost*. With an index that is 70% to 84% full, the cell needs 47 MB.

## Density

A cell is charged 26 bytes for each vertex that it knows. One with several edges costs 5 more, and 5 for each of them.
On top comes working memory, which is a sixth of the room and at most 16 MiB. Single runs of `roundhouse bench dense`:

| nodes | grid | edges | outcome | resident bytes an edge, in each copy |
|---|---|---|---|--:|
| 35 of 64 MiB, at c210925 | 4×4 | 50M | 507 after 40.9M | |
| **43 of 64 MiB**, at b841ebf | 4×5 | 50M | holds it at 500k updates/s; a worker has 40 MiB | 16.8 |
| 9 of 320 MiB, at 06cab2e | 2×2 | 40M | holds it at 300k updates/s; a worker has 112 MiB | 11.7 |

The last column is a worker's whole process, code included. No grid lies between the first two, so 43 is the fewest nodes that hold `dense`.
Sixteen cells would need 46 MB each. They would fit, but for the 6 MB that an empty cell of betweenness claims on the same node.

We looked again just before f040e29, at 43 nodes and 500k updates a second, with four samples of all workers' maps. A worker had
38.5 to 39.6 MiB, which is **16.3 bytes an edge** on average. The heap is 12.2 of those. The other 4.1 are 9.7 MiB that hardly
depend on the graph, and 8.6 MiB of that is the program's own file and its libraries. Fat LTO, which makes the file smaller, left
6.4 MiB of it resident in place of 6.6, and that run had 16.5 bytes an edge. So 16 stays missed, by under a byte. Unmapping the
code again and again would reach it, but would free nothing: the nodes of a machine share those pages. We did not build that.

The heap's largest slack is in the slabs, whose sizes grow by a quarter. We tried 31 sizes in place of 20, an eighth apart. Beside
4bd09e4, one run each on 43 nodes, the last five samples of the stream gave 16.3 to 16.5 bytes an edge against 16.4 to 16.6. That
misses too, and a list would move twice as often, so it was not kept.

With ten million edges a cell, a worker that lost its disk was healthy again after 14 and 16 s, and results were never over 0.33 s
apart. The narrowest field is a slot's 24 bits. Past 436 MB of room a record is charged more than it takes, so that a cell is full
before its slots run out.

## At the real size

The target is 14 bytes for an edge in each copy, and **it is missed**. Only the first two rows below were built. A cell of the graph of 2B edges has 7.6M edges and 2.46M vertices.

    roundhouse bench planted --edges 30M --degree 12 --nodes 4 --memory 400MiB --up-arg=--auction --up-arg=--cores=1 --rate 20k --duration 5s

In one run at db0dced5, four nodes with such a cell each had 740 MiB, or 25.6 bytes an edge. That includes their code, working memory, logs and gateways. On paper the store has:

| | bytes for each | for an edge | could be | by |
|---|--:|--:|--:|---|
| two links, with the slack of their lists | 8.6 | 8.6 | 6.5 | links of three bytes. A slot then has 23 bits, so large cells would need the present form too |
| the word that names a list's vertex | 4 | 1.2 | 0.9 | the same |
| an id, and the index | 8 + 5.5 | 4.4 | 2.7 | numbers for each line, with ids only at home. Every update would need an exchange to be translated |
| a record | 9 | 2.9 | 1.9 | six bytes for the auction without weights |
| a head | 4 | 1.3 | 1.3 | |
| a load's mate, and all marks | 2.5 + 2 | 1.5 | 1.0 | a mate only where the pair is. A claim would then take room |
| **all** | | **19.9** | **14.3** | |

So even all of these together do not quite reach it, and each by itself gains a tenth at most.

409ac868 has the first two rows, and the commit after it takes them out. The two builds took turns on six busy cores, and every answer was correct.

    roundhouse bench planted --edges 30M --degree 12 --rate 7400 --nodes 11 --memory 256MiB --duration 15s --settle 10s
    roundhouse bench dense --edges 16M --nodes 35 --rate 100k --duration 10s --settle 4s --up-arg=--batch-pause=100ms

| a link has | **four bytes** | three |
|---|--:|--:|
| `planted`, one run: a worker's memory without its code, bytes an edge | 22.4 | 20.0 |
| its CPU-s for a million updates | 667 | 667 |
| `dense`: CPU-s for a million updates | 17.2, 19.4, 18.6 | 18.9, 20.3, 19.2 |

It saves the expected tenth, and costs `dense` 3% to 10% more CPU. But a cell could then number only 8M vertices a side, and large cells of version 0.1.0 may have 16M.
Keeping both forms would double the matching's code, which counts against every node's memory. So it is not kept.

Only the sampled method needs a record's group, `Vertices::coin`, `Method::HAS_GROUPS`, `Adjacency::some_links`, and the files `sampled.rs` and `duals.rs`.
Deleting it frees no byte by itself: the auction keeps its flags and an age in the group's five bits, and a price of 40 bits in `price`, `dual` and `pair_cost`.
But it leaves the record free to depend on the weights, and without them a price needs two bytes. That was not built: a claimed load keeps its owner in those bytes, so
only two bytes a vertex would go, which is 5 of a real worker's 182 MiB.

## Ids that never repeat

`roundhouse bench wide --edges 1M --nodes 9 --rate 20k --duration 30m`, at c210925 on a busy machine: 36M updates, and every
answer correct. We sampled the nodes every 10 s, counting the open files that have no name.

| minutes | 0–10 | 10–20 | 20–30 |
|---|--:|--:|--:|
| all nodes' resident memory, mean, MiB | 200.8 | 201.5 | 199.9 |
| disk, mean and most, MiB | 365, 586 | 364, 574 | 375, 587 |

At ten times that size, at 2177b6c built with fat LTO, on a busy machine: 108M updates, every answer correct, and freshness p99 0.5 s.

    roundhouse bench wide --edges 10M --nodes 35 --memory 128MiB --rate 100k --duration 18m --quality-samples 0 --seed 7

| minutes | 0–6 | 6–12 | 12–18 |
|---|--:|--:|--:|
| all nodes' resident memory, mean, MiB | 1,480 | 1,488 | 1,471 |
| disk, mean and most, MiB | 3,236, 5,622 | 3,132, 4,906 | 3,143, 4,926 |

That is 18 minutes, and not 30. An earlier try at 30 ran at the lowest priority on a machine with four times as much work as cores.
It fell 30 s behind, and the benchmark dropped the rest of the stream after nine minutes. Its answers were correct.

The same command with `--duration 30m --seed 8`, at 401cee6, on a busy machine: 180M updates, every answer correct, and a p99 of 0.65 s.

| minutes | 0–10 | 10–20 | 20–30 |
|---|--:|--:|--:|
| all nodes' resident memory, mean, MiB | 1,482 | 1,457 | 1,438 |
| disk, mean and most, MiB | 3,196, 5,401 | 3,242, 5,180 | 3,115, 5,144 |
