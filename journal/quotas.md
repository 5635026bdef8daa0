# A quota of memory for each graph

> Area: memory and growth. Status: current. Summary: keeping one graph from filling the cluster

**The problem.** One team's load filled the cluster, and another team's inserts got 507.

| where to keep it | |
|---|---|
| In the graph's definition, in the catalogue | That type is inside stored entries and snapshots. And a cell restarts when its entry changes, so raising a quota would cost a replay |
| In the gateways, which would compare the status's figure | Requests in flight through several gateways could pass it by any amount |
| **In a map at the end of the ledger, judged with the reservations** | No stored type changes. A graph that a forced recovery revives from its files alone comes back without its quota |

Only the last was built. The first plan lowered the cap that a layout has on each cell. But that refusal has the leader look for a wider grid, and warn that the
cluster is full, so a quota has a refusal of its own.

The first test refused 5,000 inserts into an empty graph of 8 MiB. Its nodes had gigabytes each, where a vertex is charged for one of a cell's 16 million slots
and not for its 30 bytes. A quota counts the room that others lose, so that stays.

## What a quota counts

A quota is at least 1048576 bytes.

A quota keeps one graph from filling the cluster. It bounds the graph's `memory_bytes` in the status, which counts all replicas and their working memory.
A replica that the graph has [only while there is room](../docs/growing.md#replicas) is dropped before the quota refuses anything.
A request whose inserts could pass it gets 507, while deletes, claims and other graphs go on. Inserts are charged for the worst case, so a large request is
refused a little before a small one. Claims with a duration and retirements may add a sixteenth to a graph that is at its quota or over it.

A quota sets no memory aside, and lowering it removes nothing. A graph can pass its quota in an admin's restore, or when it must move because its nodes are full or are taken away.
