# When from-postgres copies a table again

> Area: clients and operators. Status: current. Summary: how a harmless grant is told from a change of weights that was not replicated, and what is done after a restart

**The problem.** A checksum of the ends shows whether a table has the rows that its stream implies. It cannot cover weights, as an old row is seldom logged with its weight.
So any doubt about them led to a copy, which was thought harmless because it keeps the claims. It is not: it [brings back edges that clients have deleted](bugs/restart-applies-rows-again.md), and [splits transactions](bugs/grant-starts-a-copy.md).

Only the first and the last three options were built. The others fell on paper.

| option | verdict |
|---|---|
| Compare the graph's weights with the table's, and mend only those that differ | Built for restarts, and [taken out again](bugs/restart-applies-rows-again.md). No route lists a graph's edges, so it takes one request for each vertex. After a rewrite the graph may lack edges for other reasons. |
| Compare the table with the graph's digest | It differs exactly where a copy does harm: once a client has deleted an edge. |
| An op that sets a weight only if the edge is there | It takes a new format, and still splits transactions. |
| Keep the slot behind a mark that the stream must send again, or at an odd place that no new slot has | Exact. But a server that shuts down waits until its streams have confirmed all of the WAL, so the connector would hold up the user's database. |
| Remember the places that the slot was told | Built for restarts, and taken out again. The guess was that a slot made by hand meets one of 64 places only by chance. [It does not](bugs/restored-slot-meets-an-old-place.md). Trusting a place only where no row is older would have mended the cases that were found, and left a wrong weight wherever no row can tell. A long transaction also set the slot back past all 64. |
| Look up the weights of the changes that are read ahead | Chosen for traded names. It was thought to miss only a reverse row with the very same weight, but [any later change of that row hid the trade](bugs/traded-ends-leave-a-weight.md). |
| Compare where those changes have their columns | Chosen with it. The stream lists the names in the columns' order, so a trade shows and a grant does not. |

The first version of the withdrawn fix for restarts read the rows' versions where the copy had made that needless, which a user with a grant on single columns may not. An old test caught that.

After a migration that rewrites weights, the copy stays. The stream has no trace of which rows changed, and the connector keeps no weights, so it must send them all or compare them, which failed as above.
`test_a_migration_that_rewrites_the_weights_brings_no_edge_back_that_a_client_has_deleted` is expected to fail.

## A seal

Two cures for restarts had broken, so the third removes the doubt. It needs something that a feed may write without any table, that lasts through a restart, and that a restore takes away.

| option | verdict |
|---|---|
| The slot's `restart_lsn` and `catalog_xmin` | On paper. They move on their own, so the saved ones are often stale. On a quiet server a new slot may get the same. |
| A second slot, named after the last commit | On paper. Slots are few, and it would stay behind when the feed is retired. |
| The slot always behind a message of the connector's | On paper. It would never reach the end of the WAL, so an idle server would get a message every second. |
| **The outcomes of transactions,** which `txid_status` tells anyone | Chosen. Of 24 empty transactions, a random four are rolled back. Another past has the same outcomes under those ids with a chance of 2 in 100,000 at most. |

A busy table needs no seal: its slot stays at the last commit, which must then come again. That was once ruled out, as a server that shuts down waits for its streams.
But it first ends the connector's other connection, and the connector then drops its stream within a second.
