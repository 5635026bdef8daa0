# Storing a cell's edges

A cell must find an edge, and walk a vertex's edges from either end, for degrees from 1 (`wide`) to 385,000 (the hub). Room is reserved
before a write is acknowledged, so what counts is an insert's *worst* cost, and nothing may double. We weighed the options on paper:

| option | bytes an edge | why not |
|---|---|---|
| A hash set of edges, and a list a vertex | over 24 | Tables double, and hold both copies meanwhile. |
| Linked chunks a vertex | 11 on `dense`, 64 at worst | Deleting one of a hub's edges is a linear search. |
| Two B-trees of 48-bit keys | 16 to 24 | Half-empty pages must be paid for. |
| **Sorted leaves of 4-byte links, shared by 64 vertices** | **8, and 11 at worst** | Chosen. No pointer a vertex, and a hub is no special case. |

A pair is a flag on its edge, so there is no table of mates. A vertex record is 22 bytes at worst. Its index holds no ids, so to grow it
is thrown away first and built again. Every queue is one bit a record: a storm, which reserves nothing, cannot make one grow.

`dense` at 50M edges on 7×7 reports 22.2 MB a cell. That is **14.2 bytes an edge**, vertices included, and 7.7 MB of working memory
that does not grow with the graph. `tests/room.rs` holds every cell to its reservation with a counting allocator, at every step.

## Time is cache misses

A job touches a few thousand scattered places in a cell that has gone cold since the last. We first suspected the `memmove` in a leaf,
but the profile put the time in the binary searches before it. Lookups now go in bunches of 16 whose loads do not depend on each other.
`dense`, 10M edges on 3×3, thread CPU time on a machine with over twice as much work as cores, one run each:

| | µs to apply an update |
|---|--:|
| one update at a time, leaves of up to 256 links | 2.00 |
| bunches, leaves of up to 160, a vertex's links by chained iterator adapters | 1.22, 1.16 |
| and a hand-written iterator; a delete sees whether it took the last link | 1.05 |

Half of the workload's departures are one update that deletes a hundred edges, so an update is about 1.3 edges.
