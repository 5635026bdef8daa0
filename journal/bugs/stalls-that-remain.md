# Stalls and refusals that remain

> Area: several areas. Status: open. Summary: The stalls and refusals that are open

These bugs are open. They can delay a result, refuse a request, end a connector or take too much memory, and none of them loses data or gives a wrong answer.
[The known issues](../../docs/known-issues.md) have the others. Each test that is named shows one, and is marked as expected to fail unless its row says otherwise. The linked notes name the tests of the lists.

## Members

| what can happen | what to do | test |
|---|---|---|
| If all nodes are starved of CPU, results can pause for over 2 s around a planned stop. | Give each node a core. | None, as it is a missed time on busy cores. [What is mended](../stalls.md) |
| On a small log, two graphs that fill their shares within 30 s of getting stuck hold eight ninths of it, and busy others get 429. | Bring their workers back, or drop them. | `graphs_that_fill_their_shares_before_…`. [Why it stays](carrying-starts-over.md) |

- A flood from many addresses [delays connections between nodes](nodes-trust-their-network.md), at first or, from over a thousand, for good. Keep their ports behind a firewall.
- On large nodes whose cores are overloaded, a second failure before the first node has caught up [can stop results for several seconds](../overlapping-faults.md). Wait until the cluster is healthy between restarts.
- If both replicas of a large cell are lost, its results [stop for several seconds](../increments.md#what-each-step-gave). Restart one node at a time.
- A large machine that lacks half of its CPU [slows every result](../where-the-time-goes.md#what-stands-in-the-way) for as long as it keeps its cells. Replace it.
- One link that loses packets between two sound nodes [is not found](one-lossy-link-is-not-found.md), so results stay slow. So do the clients of a lossy node's own gateway. Stop one of those nodes.
- If a node's computing hangs while its heartbeats go on, betweenness [has no result](hung-computing-keeps-betweenness.md). Restart that node.

## Text ids

| what can happen | what to do | test |
|---|---|---|
| If a `block` is replaced by a shorter one, the names of its ends keep their memory until the longer would have run out. | Allow for that memory, for up to a week. | `the_names_of_a_shortened_block_go_when_it_runs_out` |

## Backups

| what can happen | what to do | test |
|---|---|---|
| A backup runs out of patience while manual batches are closed much faster than they are published. | Wait for results before you close many more, or give a longer `--patience`. | `a_backup_gets_checkpoints_at_its_batch_although_manual_batches_pile_up`. [What is left](backup-is-outrun-by-a-full-log.md) |

- A restore from an archive [is slower](../archive.md#bases) than one from a plain backup, needs memory for a cell's edges, and computes unclaimed pairs anew.

## Forced recovery

| what can happen | what to do | test |
|---|---|---|
| A nearly full node could pass its memory cap if a checkpoint turns up only after the recovery, or if updates are replayed on another grid than they were saved for. None was seen to. | Give the nodes more memory for the recovery. | `the_room_in_which_a_late_checkpoint_is_measured_…`, `inserts_for_two_cells_keep_their_room_…`. [What is left](adopted-checkpoint-passes-the-cap.md) |
| A graph stays without results if the workers with its checkpoint were named as lost, and return with one that is newer than the surviving log. | Force the recovery again, or salvage [the quarantine](../../docs/recovery.md#the-quarantine). | `a_stranded_graph_goes_on_as_soon_as_…`. [What is left](returned-checkpoint-is-ignored.md) |

## The matching and betweenness

| what can happen | what to do | test |
|---|---|---|
| Under the auction, a matching of up to a few hundred thousand edges is solved whole when one batch nearly doubles it or, with costs, changes a quarter of it. That can hold results up for a second, or 4 s where nodes share cores. | Give each node a core. | None. [What is left](whole-solves-stall-a-stream.md) |
| `edges?open=true` and a load's `reason` go through all of a vertex's edges. With hundreds of thousands that takes seconds, and may get 503 under a stream. | Read such a vertex's edges without `open`. | `the_open_edges_of_a_hub_are_read_…`. [Why](../ticks.md) |
| On 21×21 cells, as with 1,000 nodes, a batch that adds 200 edges at one load of a small graph takes up to 8 exchanges for 4. So a worker's traffic grows faster than the root of the number of nodes. | Nothing: the result is right. | `a_nodes_traffic_grows_within_the_root_from_256_nodes_to_1000`, which runs only on request. [Why](wide-grid-gathers-twice.md) |
| Betweenness has no new result while its workers fail more often than one job takes, and a restart of all nodes costs it two jobs. The last result stays readable, and nothing is lost. | In a rolling restart, wait for a result between two nodes. | `betweenness_has_a_result_although_no_worker_lives_…`. [Why](failing-workers-outrun-a-job.md) |
| Under the auction, on a grid of under nine [cells](../../docs/growing.md), one very large change can hold the next matching up for over 10 rounds of messages, and up to 50 on three full nodes. It takes several hundred thousand pairs deleted or edges added at once, or tens of thousands of new edges that outweigh present pairs. On any grid, a batch that more than doubles its graph may take as long. So may one that deletes all pairs of a dense block whose loads all like the same carriers, and loading such a block in one batch has taken 120. A large change of a fleet's capacity takes many too: lowering that of one which fills three nodes took 200, and 600 on nodes of 28 MiB, and [now takes about a third](shrinking-fleet-takes-hundreds-of-rounds.md). The result is still right. | Use more nodes, or spread such changes over time. | `deleting_pairs_again_and_again_never_…`, `deleting_the_pairs_of_a_block_…`, `a_full_small_grid_takes_few_exchanges_when_one_batch_takes_all_its_pairs_or_brings_them_back` |

- After a move, a small graph with capacities [is not called exact](small-graph-rests-inexact.md) until its next update.
- Under a busy stream, on small cells or with costs, the auction proves only 0.92 to 0.96 of the best weight. A large graph that 0.3.0 has loaded may stay near 0.975.
- Under the exact method, a million edges with many ties at large fleets [can have no result for 1 to 3 s](../scaling.md) after a fleet comes or goes. Above 1.25M edges, results go on, but may stay a tenth short until the stream rests.
- A checkpoint [holds results up](../saving-in-slices.md#what-is-left) on a short disk, and while a graph's text ids are written.
- At 150 ms a round, storms of 400,000 pairs [take freshness to nearly 2 s](../where-the-time-goes.md#on-separate-small-machines). So can a stream's first seconds after a load of billions of edges, and more.
- Under the auction with costs, a load [can stay beside a free carrier](free-pairs-wait-at-rest.md) for hundreds of results after the last write.
- A move [pauses results](../short-moves.md#what-still-stands-in-the-way) for about a second, and for about 0.4 s for each million edges of a large cell.
- A graph with demand, or a what-if, [takes minutes](../betweenness-hierarchy.md#demand) for thousands of origins, unless one node has [the memory](../../docs/freight.md#what-it-costs). So does a graph with demand that 0.4.0 has [spread over several cells](small-demand-ignores-the-memory.md). Load that anew.
- The last minute's results of betweenness [can pass the promised size of temporary files](old-scores-outgrow-temporary-files.md). Allow 1.5 MB for each result, and 50 bytes for each vertex and each edge.

## Claims

- When large nodes are offered ten times what they can do, claims [take up to 1.6 s](../intake.md), and the cluster saves only 70 to 97% of its usual rate. Send less.

## Manual batches

- After an upgrade from 0.3.0 or earlier, plain reads [get 410](old-upgrade-withdraws-results.md) until the open batch is closed.

## Disks

| what can happen | what to do | test |
|---|---|---|
| If the disks have no room for the next checkpoint, a burst of deletes can take the space that the cells need, and on very short disks the log's too. Results then stop until there is more space. Nothing is lost. | Enlarge the disks. Before that, delete only a few thousand edges at a time. | `bulk_deletes_that_short_disks_take_are_published`. [What failed](deletes-take-the-cells-space.md) |

- Disks well under what `roundhouse plan` advises can still fill for good: by [the files of a job of betweenness](betweenness-scratch-is-not-charged.md), or under manual batches by [a checkpoint that does not fit twice](checkpoint-that-never-fits.md).
- A rolling upgrade on disks that have less free than the next checkpoints and two cells' temporary files take [can stop results](handover-fills-short-disks.md) until a minute after the last node has been upgraded. Enlarge them first, or go on although the cluster is not healthy.
- If another program takes the space that the cells or a move need, [results stop](../disk-room.md) until there is space again.
- On small disks, an open manual batch [can get 507](passing-507-in-a-manual-batch.md) for inserts that fit once it is closed.

## Memory

| what can happen | what to do | test |
|---|---|---|
| With several graphs, an insert may get 507 (full) although all would fit on other grids. Another graph makes way only if one move is enough, and it is not under heavy writes. Without spare room, a graph that has never moved makes way only if it loses no room by that, so an empty `compat` and `routes` can cost a quarter of the edges on the smallest nodes. In a full cluster, a graph may also spread into the room of a neighbour's deleted edges, which then no longer fit. Nothing is lost. | Drop unused graphs, or add nodes or memory. | `without_spare_room_no_graph_is_full_while_…`, `a_full_cluster_takes_its_deleted_edges_again_in_larger_requests`. [What is left](neighbour-does-not-make-way.md) |
| From 15 rows of cells up, a batch takes under 1,000 claims on nodes of 64 MiB. An import of 256 gets 413 where [a batch takes fewer](../../docs/limits.md): on wide grids of the smallest nodes, or in a graph that 0.2.0 has filled, restored or not, until it moves. Nodes of 256 MiB have none of this, once a graph of 0.3.0 has moved. | Send fewer at once, as `load` and `restore` do by themselves. | `a_batch_of_a_wide_grid_takes_a_thousand_claims`. [Why](lean-graphs-judge-few-claims.md) |
| Some memory has no share of the cap: TLS between nodes, followers of single vertices, and the views that a move keeps for running downloads. A full node with much of it could pass its cap. None was seen to, with keys and 900 followers. | With thousands of followers, keep the cluster from filling up. | `a_worker_with_keys_has_more_memory_for_its_connections`, `the_followers_of_a_gateway_that_is_a_worker_fit_…`, `the_views_that_a_move_keeps_for_a_download_take_room`. [Why it stays](memory-without-a-share.md) |
| With `replicas` set in a cluster of under 16 nodes, a full node could pass its memory cap by a little, if the cluster is also near its limits of 110,000 producers and 128 sources. The log's state can take 5.4 MiB where 5 are set aside. No node was seen to pass: at both limits, full ones took 61 MiB of 64. | With that many producers and sources, keep the cluster from filling up. | `a_cluster_state_at_every_cap_fits_the_logs_share_beside_…`. [What was tried](ledger-has-no-share.md) |

- On a node of 24 or 32 MiB, the program's own pages [can pass the cap for a moment](code-outruns-the-last-margin.md). Give it 48.
- When a cluster runs short of room, exact matchings go over to the auction [one at a time](many-matchings-load-slowly.md), in about 0.75 s each. If dozens of them grow together, inserts can get 429 for many seconds. Add memory, or set `spread_from_bytes`, which keeps all graphs on the auction.
- On under eight large nodes, a graph [has only one replica](../second-replica.md) just after a move, and for 30 s after a refusal for want of room. Set `replicas` to 2.
- A large graph that is full, or has 11 million vertices of one side in a cell, [moves to another grid](../large-nodes.md#what-is-not-built). Its results then pause for up to minutes, and its writes get 429. Load it before clients depend on it.
- Text ids that are chosen to collide [all lie in one row or column](chosen-names-fill-one-row.md), so their graph gets 507 early. Let only trusted clients write to it.

## Clients

- A batch with many thousands of changes [is fetched for each subscriber](slow-subscribers-stop-a-fast-one.md). With a thousand on one gateway and text ids, the last can wait until its batch has expired. Use more gateways.
- With text ids, [removed pairs cost subscribers ten times what new ones do](removed-names-are-slow-to-send.md). With 200 on one core and 1,000 removals a second, all get `gone`. Use more gateways, or numbers as ids.
- With keys that 0.4.0 or an earlier release made, clients [refuse a new gateway](new-gateway-without-a-certificate.md) on a host that the certificate does not name. [Renew the certificate](../../docs/security.md#changing-tokens-and-certificates) once.
- On an uplink of under 400 kbit/s, `load` [may give up](slow-uplink-never-gets-through.md). Raise `--patience`.

## Connectors

| what can happen | what to do | test |
|---|---|---|
| Under manual batches, `from-kafka` waits for a close before a record that was written after its vertex's fixed expiry, if that is in the open batch. After a start, and once in 12,500 such expiries at most, a record of any vertex may wait. So its lag can grow while closes are rare. Nothing is lost. | Close batches more often than offers expire, and without waiting for a lag of 0. | `test_it_catches_up_within_one_manual_batch`. [Why it stays](manual-batch-clears-a-later-offer.md) |
| In a full cluster, a delete makes no room if its transaction or record also inserts, or if it is over two million updates ahead. The feed then waits, although its source may fit. Nothing is lost. | Delete in transactions of their own, or add nodes or memory. | `test_a_delete_makes_room_although_its_transaction_also_inserts`. [Why it stays](feed-stuck-at-a-quota.md) |
| A quota counts each insert as a new edge. So one transaction or record that sets the weights of more edges than the graph has room for holds its feed up. | Raise `max_bytes`. | `test_one_transaction_may_set_more_weights_…`. [Why it stays](feed-stuck-at-a-quota.md) |
| If a topic is deleted under a connector on Tansu, that broker's answer can crash the connector, by a bug in librdkafka. Nothing is lost. | Run it under something that starts it again. | `test_it_outlives_a_fetch_of_a_topic_that_tansu_no_longer_has`. [The cause](tansu-crashes-the-kafka-library.md) |
| If a write of `to-kafka` fails, or its topic loses records, just as a second one starts, it takes the topic back, and the second ends with an error. One also ends if an earlier request to begin writing reaches the brokers late. The topic stays right. | Run one at a time, under something that starts it again. | `test_a_connector_that_connects_anew_…[True]`. [What is left](slow-commit-takes-the-topic-back.md) |
| `from-postgres` makes no progress while upkeep changes the table faster than it can be read once. Its first copy waits while the table is rewritten or loses partitions that often. Later changes wait while the id columns are rewritten, or partitions with rows come and go, that often. | Pause that upkeep until the connector has caught up. | `test_it_copies_a_table_that_is_altered_all_the_time[partition]`. [Why it stays](altered-table-starves-the-feed.md) |

- Over TLS, `from-kafka` [once read nothing](kafka-start-over-tls-stalls.md) after its start, for a reason that is not known. It connects anew after 20 s of that.
- On Postgres 18, `from-postgres` [refuses](publication-blocks-the-tables-writes.md) a table with `REPLICA IDENTITY FULL` whose ends may be NULL. Publish it yourself.
- On Postgres 13 and 14, `from-postgres` [stops for good](old-postgres-misses-a-moved-partition.md) if a partition is written both just before and just after it is attached or detached. Attach in a transaction of its own, and write to a detached table only once the connector has logged that its rows "are accounted for".
