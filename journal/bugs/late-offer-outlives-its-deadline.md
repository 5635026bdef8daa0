# An offer that from-kafka saves after its load's deadline stays for good

> Area: connectors and the chart. Status: open.

**Found by** a tester of the connectors.

**How it shows.** A load gets `expire_left` with `until_ms`, and an offer before that time. The connector is down until after it. The expiry has then acted, and the offer is saved and can be booked.
Likewise, an insert from the time of a block or a retirement is not barred once that has run out.

**Cause.** An update takes effect when it is saved, as over HTTP. The cluster forgets a deadline when it runs out.

**Why the connector cannot mend it.** The connector could drop such an offer, or send the expiry again after it. But any other writer may have replaced the deadline in time, as when a dispatcher gives a load another hour.
The topic is the same either way, and the cluster keeps no history of deadlines to ask. Dropping would then lose a live offer, and the repeat would clear all of the load's offers.
Only the producer knows that nobody else sets its deadlines. If it repeats the expiry in each offer's record, the offer goes however late it is saved.

Take two histories with the same topic: `expire_left,3,@T`, and then an offer of load 3 from before T, which is read after T. In one, nobody else writes. In the other, a dispatcher moves the deadline an hour on, just before T.
The offer must go in the first, and stay in the second. If the load has no other edge, every route answers the same in both, as none reads a deadline. The log's state knows only a graph's earliest deadline, and the log itself may be cut by then.
The deadline need not even be in the topic: a block that was set over HTTP is missed in the same way. So only the cells can tell.

**What a fix in the cells takes.** A run of inserts carries the time of its records, as `Op::Time` does for a batch. A deadline that runs out leaves its vertex or edge and its time behind, and an insert from before that time does nothing.
Those remains need room, a place in checkpoints, moves and backups, and an end: say a week, which is the longest duration. A connector that lags more must then stop. It has not been built.

These smaller ways were worked through, and each trades the bug for another:

| option | what goes wrong |
|---|---|
| The connector sends the expiry again, "unless the vertex has a deadline" | It clears offers that others have made since, and knows no deadline that was set over HTTP or before its restart |
| A table of fixed size in each cell, with the last deadline that ran out for each hash | Two loads that share a hash lose each other's live offers, without a word |
| Remains that last only until the connector's records have passed them | That is small while it runs. But one that is retired without a word lets them grow until the graph is full |
| Stop a connector whose next record is older than the graph's last deadline that ran out | In a city one runs out every batch, so any lag stops the feed |
| Hold deadlines until the connector has passed them | Offers could then be booked after their time, in every outage |

Remains that are stored as deadlines would get checkpoints, moves and backups for nothing. But an expired load would then keep its room and its name for a week, which the contract gives back at once.
So they have to be a choice in a graph's definition.

Two more were worked through, and not built.

- The connector could drop offers from before a deadline that had already run out when it saved that. No other writer can have replaced such a deadline, and the test would pass.
  But a later record of the same backlog may have moved it in time, and those live offers would be lost. It would also miss every deadline that was saved before the outage.
- Remains in the cells compare a record's time with batch time. The first is set by a producer's clock. One that is a minute slow would have all its new offers for a load dropped, without a word,
  for a minute after each expiry. So that fix needs the same choice, and cannot be the default.

**Test.** `test_an_offer_from_before_a_deadline_goes_although_it_is_saved_after` passes with that repeat, and is expected to fail without.
