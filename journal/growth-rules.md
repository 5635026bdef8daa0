# The leader's rules for moving graphs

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
