# With a large ledger and busy gateways, three nodes of 24 MiB peaked at 25.8

> Area: memory. Status: fixed in part.

**How it showed.** 110,000 producers, 128 sources of 4 KiB and a stream of manual batches, and then bodies of 1 MiB, claims and half-sent requests at every gateway.
All three nodes passed their cap. Full nodes of 64 MiB with twins came to 63.1. With every cap reached, the ledger took 7.5 MiB, where 5 were set aside at 64 MiB and 0.7 at 24.

**Cause.** The ledger's caps were the same on every node, while its share shrank with the node. The readable results were the largest part, since a gateway has them again.
A leader that planned a move also copied every source's position, up to twice.

**Fix.** The ledger has 6 MiB of its own on a node of any size: half of the process's share, which the program's pages give up near the cap. What is promised to clients fits that.
The two caps that only buy speed, on all graphs' readable results and on exact trails, follow the *leeway* of the tightest log node or gateway. That is 3 MiB at 64 MiB, and
nothing at 24, or where replicas take the process's share as room. Without leeway the ledger at every cap takes 5.4 MiB. Plans are made without the sources.

**Cost.** No room, and nothing changes for nodes of 64 MiB or more unless `replicas` or `twins` is set and the log's nodes are workers. Without leeway, 1,536 results are readable and not 12,288.
Two busy graphs keep their pace, and ten get a batch every 480 ms. Manual closes are spaced out from an eighth of the usual number a minute, and relays read more entries in vain in a long manual batch.
If a node's memory is lowered while more results are readable than its leeway allows, batches wait until those have expired, for up to a minute. The saved ledger's format has changed.

**Test.** `a_cluster_state_at_every_cap_fits_the_logs_share` and `the_tightest_node_that_holds_the_log_…` in `log/cluster-state/tests/cluster_state/size.rs`.

**Still open.** Where replicas take the process's share as room, the ledger has only the log's 5 MiB, and rests on the slack of the other parts. Full nodes of 64 MiB with twins
peaked at 61.1 with a ledger of 3.4 MB, and none has been run with every cap reached.

One run reached the two largest caps, with a development build under manual batches. Three such nodes were full at 570,000 lone edges and 59.4 MiB. They then took 110,000 producers, 128 sources
with three different positions of 4 KiB each, and three batches of 240,000 deletes. The peak was 60.7 MiB, of which about 46 were not the program's own pages.

| option, weighed on paper | why not |
|---|---|
| Take a mebibyte of room back | 500,000 edges would still fit. But the cells of a cluster that 0.1.0 has filled would not, and a node that has too little for its cells runs none |
| Lower the caps on such nodes | Both are promised by the released documents |
| Share equal positions among the three copies | It would pass the test, whose sources never move, and leave the worst case as it is |

The first was later [built, among other shares](memory-without-a-share.md), and taken back with them.

`a_cluster_state_at_every_cap_fits_the_logs_share_beside_a_whole_replica` is expected to fail.

The smaller cap [at first stalled very many busy graphs](busy-graphs-use-up-results.md).
