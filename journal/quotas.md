# A quota of memory for each graph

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
