# Some memory has no share of the cap

> Area: memory. Status: open.

This bug is open.

**How it showed.** By reading the budget. No node was seen to pass its cap by it: a tester filled clusters with keys and 900 followers.

| what | how much | where it comes from |
|---|---|---|
| followers of single vertices, on a gateway that is a worker | up to a thirty-second of the room: 1.1 MiB of 64 | the margin of the room, half of which inserts may fill, and all of which offers and restores may |
| TLS between nodes | [1.7 MiB](../security.md) at the median of 120 nodes | the slack of the other shares |
| the views that [a move keeps for downloads](a-move-cuts-a-long-download-off.md) | those of up to four cells on a node | the same |

**Why it stays.** A share for any of them would come out of the room. A cluster that 0.2.0 has filled would then not fit its own nodes after the upgrade, nor its backup an equal cluster.
Fewer followers would break the promise of 900.

Shares for new clusters only would not get round that. On three nodes of 64 MiB, the followers and four views take 5.1 MiB of the 35 that there are for work, and a backup of a full cluster is restored into just such a new one.
So the share has to be taken from what is free at the time: the leader would count followers and kept views as it counts cells, and a full cluster would refuse the next follower. That narrows the promise of 900 as well, for a cap that no node was seen to pass.

**The attempt** (`85443ede`, with `TRY=shares,views`) took the shares out of the room: a thirty-second for followers, a third more for connections with keys, a fifth more for [the log's state](ledger-has-no-share.md) beside a whole replica, and four views.
It broke the promise of 500,000 edges on three nodes of 64 MiB, and was taken back.

| three nodes of 64 MiB, without keys | lone edges beside six small graphs | with replicas |
|---|--:|---|
| without the views' share | 490,000 | 500,000 fit |
| with it | 390,000 | they need 35.7 MB of 32.6 |

So the share for TLS was built, but no full cluster with keys was run with it. Shares that are taken from what is free at the time were not tried.

**Test.** These show that nothing is set aside, and not that a cap is passed. Each is expected to fail: `the_followers_of_a_gateway_that_is_a_worker_fit_the_gateways_share`,
`a_worker_with_keys_has_more_memory_for_its_connections` and `the_views_that_a_move_keeps_for_a_download_take_room`.
