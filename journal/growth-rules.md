# The leader's rules for moving graphs

> Area: memory and growth. Status: current. Summary: each threshold at which the leader moves a graph

These are the thresholds as of format 17, for someone who changes the planner or wants to know why a graph has moved. [The manual](../docs/growing.md) has what an operator needs,
and [`leader/growth.rs`](../crates/log/cluster-state/src/leader/growth.rs) the exact rules. [growth](growth.md), [spare-room](spare-room.md), [cores](cores.md), [narrow-grids](narrow-grids.md) and [large-nodes](large-nodes.md) have the reasons.

## Room

After deletes, an insert that finds no room first gets 429, until the cells have stopped shrinking for two seconds and four jobs.

- A cell of a matching holds at most 16 million vertices of each side, and those beyond 11 million are charged more than they take. So a sparse graph gets [more cells on each node](#large-nodes).
- A graph with a cell on every worker can thus have only half of each. When it gets there, it moves to a smaller grid and leaves a worker free, if that gives it more.
- A large graph that is full there too gives up working memory. Betweenness then needs a quarter less, uses the disk sooner, and may be slower or less accurate.
  A matching on small nodes needs up to an eighth less, and takes longer to repair a very large change.
- If that is not enough, the small matchings beside it give up working memory too, unless they have costs.
- A second replica on a few large nodes is added if its nodes and the graph's quota are then at most 60% full, and dropped once either is over 80%. Results do not pause for either.
- All such replicas are dropped before an insert, a new graph, an `undrop`, a drain or a lower memory cap is refused for want of room. The request gets 429 or 503 for about two seconds, and the replicas may return half a minute later.
- A new graph has one replica for its first second, and a graph that has moved has one until the second has caught up. `GET /v1/nodes` shows where they run.

## Leaving the exact method

| it moves to the auction | it returns |
|---|---|
| when it has over 8 million edges, or stores 60% of a node's room or 2.7 GiB | when it has at most 6 million, and would need at most 40% of that room and of its quota |
| when its quota keeps an insert out, or there is no room for an insert into any graph or for a new graph | unless the cluster has been full, and still holds a third of what it held then |
| when its jobs have taken 200 ms for 15 s, or 100 ms for 3 s at over 40,000 updates a second | after 10 s with at most 20,000 updates a second, and half of those that it could not take |

Time does not count while a graph is growing fast. With manual batches, a graph leaves in the first batch that takes it past about 30% of a node's room, and does not return.

## When a graph moves

`compat` and `routes` start on the widest grid that the first nodes allow. Any other graph starts as one cell.

| when | it moves to |
|---|---|
| it is not solved exactly, and each of its cells stores 8 MiB (`spread_from_bytes`), or a sixth of a node | more cells, if that gives it half as much room again and leaves the other graphs some |
| an insert finds no room | any grid that gives it more. The insert gets 429 meanwhile, and 507 only if there is none |
| another graph's insert finds no room | a smaller grid, if it fits there and that helps the other graph |
| it is small or empty, and a large graph is nearly full | as few cells as it needs. Without spare room, only a graph that has moved before does so |
| it has a cell on every worker, and another graph is short of [spare room](../docs/growing.md#spare-room) | a smaller grid that leaves a worker free. On small nodes even an empty graph does so |
| its cells keep a drain from ending, or there are far fewer or smaller workers than before | a smaller grid |
| it has the auction, and its jobs take 25 ms or more | [several cells on each worker](#cores) |
| it is a small matching with few updates, on 16 cells or more | [fewer cells](#narrow-grids) |
| it is a matching with over 40,000 updates a second for each cell, and jobs of 25 ms | more cells, if the widest grid has 16 or more |

Before a move, the cells count what each new cell would get, and the graph stays if that does not fit. Under heavy writes that count is pessimistic, so a large graph may
not move until it is full. Its updates then get 429 until its cells have caught up.

A graph does not move into the spare room. Nor does it spread into the room that one of the last eight dropped graphs would need to come back, until it is full or those are purged.
Once the cluster has been full, a graph spreads for its size only if it has grown by an eighth since, or if the cluster has more room or fewer graphs. So it does not take the room that deletes have freed.

A move at most quadruples a graph's cells, unless the widest grid is within eight times as many.
One graph moves at a time. Unless it must leave the exact method, none does while a worker has been up for under two seconds, or down for under a minute. An insert that a move might help gets 429 until then. The cluster looks only one move ahead,
so [an insert can get 507](../docs/known-issues.md#memory) although two moves would make room.

### Cores

A cell runs on one core. On nodes of about 300 MiB or more, a matching that has taken half a million updates, and whose last five jobs each took 25 ms or more, is split into several cells on each worker.
It gets three quarters of a worker's cores, at most 16 of them and 64 in all, and at most one for each 128 MiB of room.

More cells hold more copies of vertices. So the graph must fit in half of the room that it could have, and of its quota. It goes back to one cell on each worker if its quota or another graph needs that.
Its writers may get 429 for a moment before the move.

`cores` in the configuration, or `up --cores`, says how many cores each worker has, and 1 keeps graphs from being split for speed. With manual batches, a graph is split only if it needs the room.

### Large nodes

- **A graph of over 250,000 edges a cell keeps its grid when nodes are added,** unless its jobs have been slow for 15 s and now take a second each. Nodes beyond the number of its cells' replicas then stay idle until it needs their room.
- **A full graph moves to the grid that holds the most,** or four times as much, with up to four times the cells. That pauses its results for a few seconds for every million edges in a cell.
- `compat` begins on a layout that charges each vertex a 16-millionth of a node's room, and so do the graphs of release 0.3.0. Such a graph leaves that layout while it is small, and otherwise when it is full.

### Narrow grids

Every job costs each cell some CPU for messages, however few updates it has. So a matching that stores at most 64 MiB moves to fewer cells once updates have flowed for 30 s
without making it much larger, if a quarter of its cells would do. It keeps at least four, one for every 4 MiB, and one for every 20,000 updates a second.
It spreads again when it becomes large or busy. No graph is narrowed on a slow network, with manual batches, or with `matching_grid`.

### Making room on the same grids

What fits also depends on which cells and relays share a node. So before an insert or an `undrop` gets 507, the leader looks for up to eight moves of single ones to
other nodes that would make room. If it finds them, the request gets 429 or 503 for a second or two for each, and results go on. It does the same if a restart has cost the spare room, and if it finds none, puts the work back where it was.
In a nearly full cluster, work is evened out only where that costs no room.

## The settings for tuning

| field | default | |
|---|---|---|
| `hosts`, `nodes_per_host`, `port` | none, 1, 7300 | the short form of `nodes`. A host is a name, or `{"host": "ash", "zone": "east"}` |
| `nodes` | | `{"id": 0, "address": "ash:7300"}`, and optionally `http`, `machine`, `zone`, `memory_bytes`, and `roles` as `{"log": true, "gateway": true, "worker": false}` |
| `id` | 0 | give each cluster on a network its own, and a new one when you start afresh on the same hosts |
| `seed` | a secret one | the source of all randomness that reaches a result. The log's first leader draws it, and no route or message shows it |
| `epsilon_thousandths` | 100 | the ε of the matching's promise, in thousandths |
| `blocks` | false | whether matchings that are not on the exact method are solved in [blocks](blocks.md), and not by the auction |
| `memory_bytes` | 67108864 | the cap on each node that does not name its own, from 24 MiB up. A node uses at most 8 TiB. It [may be changed](../docs/growing.md#memory) |
| `replicas` | 2 from 8 nodes, and from 3 large ones [with room](../docs/growing.md#replicas) | on how many nodes each cell of a matching runs, up to 3. Losing all but one costs no time, and each takes its own memory |
| `twins` | | an older way to write `replicas`: true is 2, and false is 1 |
| `matching_grid`, `betweenness_grid` | follow the number of workers | the widest grid of a measure, as `{"rows": 4, "columns": 5}`, up to 32 a side |
| `spread_from_bytes` | 8 MiB, or a sixth of a node | how much each of a graph's cells stores before it [spreads](../docs/growing.md) to more |
| `checkpoint_replicas` | 3 or 4 | on how many nodes each checkpoint is, from 3 to 5. It is 4 from 8 nodes with 3 `replicas`, and from 200 nodes on several machines |
| `spare_room` | true, unless batches are manual | whether inserts must leave [room for the work of any one node](../docs/growing.md#spare-room) |
| `log_standbys`, `log_standby_after_ms` | true, 45,000 | whether [standbys](../docs/members.md#who-votes) vote in the log, and after how long a dead log node loses its vote |
| `room_bytes_max` | none | gives a node's cells less room than its memory allows, so that a small graph can fill a cluster in a test |
| `keys`, `insecure` | neither | off loopback, one of them is needed |
| `gateway_names` | none | further names by which clients call the gateways, such as `["freight.example.com"]` for a load balancer. Without tokens a gateway answers only to these, the nodes', `localhost` and [words without a dot](../docs/security.md#proxies-browsers-and-many-clients). `roundhouse keys` puts them into the certificate |
| `json_messages` | false | whether diagnostics are written as JSON |
| `generation` | | written by a forced recovery |
| `manual_batches`, `round_delay_ms` | false, 0 | as [the flags of `up`](../docs/contract.md#running) |
| `cores` | the computer's, shared among its nodes | how many cores each worker may use. A busy graph is [split](../docs/growing.md#cores) among them. Unset, the log's leader takes every computer to be like its own |
| `batch_pause_ms` | 20 to 100, by how long jobs take | the least time between two batches, from 20 to 1,000. A longer one [saves CPU and costs freshness](pace.md) |
| `checkpoint_every_bytes` | follows the graph's size | how much log lies between two checkpoints |
| `log_bytes_max` | four times the graphs' size, and at least 1 GiB | the size of the log at which writes get 429. One graph may fill two thirds of what the others leave. The updates of a graph that is stuck are copied, and can take as much again. While a job of betweenness takes over 30 s, the default is at least 4 GiB. Such a graph may fill a quarter of it, and then only its own writes get 429 |

After the first start:

- **These may be edited:** the addresses, `memory_bytes`, `cores`, `spare_room`, `spread_from_bytes`, `log_standbys`, `log_standby_after_ms`, `keys`, `insecure`, `gateway_names`,
  `json_messages`, `round_delay_ms`, `batch_pause_ms`, `checkpoint_every_bytes` and `log_bytes_max`.
- **These must not change:** `id`, `manual_batches`, `epsilon_thousandths`, `blocks` and the first log nodes. A node refuses a folder, or another node, that differs in them.
- The other settings went into the log at the first start. Nodes are added and removed [by commands](../docs/members.md).

If machines fail together *across* zones, all replicas of a cell may be lost. Another node then takes over from a copy of the checkpoint.
If those are all away too, results wait for one to return. With a random tenth of 600 machines away, that is about one case in forty
with 4 `checkpoint_replicas`, and [one in five with 3](zones.md#a-random-tenth).

## Memory, spare room and methods

A node's *room* is the part of its memory cap that graphs may take: about 49 MiB of 64 on a pure worker, and 35 on one that is also a log node and a gateway. Nearly all further memory is room.
An insert that finds no room gets 507, or 429 while recent deletes or a move may still make some.

- Give all nodes the same memory. A graph's cells are of one size, so its room is that of its smallest node times the number of its nodes.
- Until its batch is published, an insert reserves up to 1.5 KB on one cell, and 3 KB on a grid. That also counts against a quota.

To change the cap of a cluster that `up` started, stop it and run `up --memory`. If the graphs would not fit, that fails, and leaves the cluster stopped and unchanged.

On several machines, edit `memory_bytes` in the configuration, and restart the nodes one by one. A node that now has too little for its
cells says so, and has them moved to other workers. If those have no room either, its cells stay stopped until it gets its memory back.

- The spare room is for one node, and not for a machine or a zone that has several.
- Before it is full, a graph gives up working memory. Betweenness may then be slower or less accurate, and a matching takes longer to repair a very large change.

A matching that you create starts as one cell, which solves it exactly. That takes about 300 bytes a vertex, where the *auction*, the method for large graphs, takes 35. A graph moves to the auction:

- when it has over 8 million edges, or stores 60% of a node's room or 2.7 GiB;
- when its quota or the cluster runs out of room;
- or when one cell cannot keep up, as when its jobs have taken 200 ms for 15 s.

It returns once it is well below those limits. With manual batches, it leaves at about 30% of a node's room, and does not return.
`compat` never has the exact method. Nor has any graph where no worker has 24 MiB of room, or where `matching_grid` or `spread_from_bytes` is set.

- If the nodes have no room for the old and the new cells at once, the graph goes by way of their disks, and the pause is a few seconds longer. Pairs and scores can be read throughout,
  but a read of a matching's `edges` waits for the new cells. It gets 503 only after half a minute, and only if it has `min_batch`, a node is down or the move keeps failing.
- A backup of that graph waits for the move to end.
- The moment of a move differs from run to run, and later results depend on it. So that runs with `--manual-batches` can be compared, the first two graphs that are created
  there start on the widest grid, unless they are solved exactly. Those move in the same batch in every run, unless other graphs have taken their room.

- Its results report their `switch_cost`, and keep [P10](../docs/contract.md#exact-and-steady-results) at any size, with [rare exceptions](../docs/known-issues.md#the-matching-and-betweenness).
- It takes more CPU than the auction, and somewhat more memory for each vertex. Each cell exchanges messages with all the others, and not just with its row and column.
- A load waits longer for its pair, and a few wait for seconds.
- It does not solve a small graph exactly in one job, as the auction does. On small nodes it also recovers more slowly from a great change.

It suits only graphs of a few million edges where steady pairs matter most. At 20M edges its results are nine times as old as the auction's, and on 128 nodes of 64 MiB it does not finish a load of 50M. The setting must not change after the cluster's first start, so to switch, [restore a backup](../docs/backups.md) into a new cluster.

## Sizes in full

| what | limit |
|---|---|
| graphs in a cluster | 256, or one for every 8 MiB of the smallest log node or gateway, up to 1,024. Each has one measure. They share its cores and its log, and [quotas](../docs/operating.md#quotas) bound only their memory |
| a request's body | 1 MiB |
| a weight | a whole number up to 4,294,967,295, of whose digits up to six may be [decimals](../docs/contract.md#decimals) |
| a text id | 128 bytes |
| names of producers | 110,000, each remembered for about 70 minutes. Further new names get 429, but for 4,096 that are kept for graphs with few new ones |
| claims in one batch of a graph | at least 1,024 on nodes of 256 MiB, unless the graph has not moved since release 0.3.0. On nodes of 64 MiB it is 1,024 to 3,000, and under 1,000 from 15 rows of cells up. With text ids it is a quarter of that there, or 256 if that is more. Further claims get 429, and a longer list 413 |
| edges in a graph of betweenness | 500 million, however much memory there is |
| how long a result stays readable | a minute after a newer one |
| readable results, of all graphs together | 12,288 if the log nodes and gateways have 64 MiB, down to 1,536 at 24 MiB. If `replicas` is set and the log nodes are workers too, those take 160 and 64 MiB. Beyond 256 MiB it grows by 28,000 for each GiB, up to about 930,000. Batches are spaced out to stay below that |

A text id takes its length and 30 bytes in every [cell](../docs/growing.md) of its row or column of the grid, and for betweenness in every cell. So the room for names grows only
with the square root of the number of nodes, and for betweenness only with their size.

- With `--manual-batches`, up to 256 closed batches may queue. While they are over 10 s of work, each further close waits for up to 8 s. It is given up if its client hangs up meanwhile.

- With [blocks](blocks.md) in place of the auction, the `switch_cost` is chosen as for the exact method, but does not fall at rest.

- Each result searches from all its samples again, unless the `method` is `pairs` and the batch has no more than a few hundred changes.
