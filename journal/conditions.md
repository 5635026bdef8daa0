# Claims with a condition, and showing which claims run out

> Area: the matching. Status: current. Summary: how a renewal and `if_unclaimed` are judged at their place in the log, and how a read tells an offer from a booking

## The problem

A gateway read every outcome from the result: granted meant that the owner holds the pair. That is too little for two claims. [A renewal](bugs/lapsed-offer-is-confirmed.md) may come before the claim that wins its pair,
and [a tick's offer](bugs/guide-books-a-load-twice.md) may come after a booking. Recorded runs had 631 of the first kind in 45 runs. All options were weighed on paper, and only the chosen ones were built.

## Judging

| option | why not |
|---|---|
| A failed renewal makes the later claim `contended`. The result then tells all, and no gateway changes | The contract allows that reason only behind a claim that could have been granted, so ticks would get untrue refusals |
| Grant the renewal, and let it outlast the later offer's duration | The offer had run out, so the confirmation and the expiry would both win |
| File the refusal under the edge and the owner | One batch may have a renewal before the claim and another after it |
| Make each renewal a group of one | Every lapsed confirmation would take a place among the 2,048 refused groups that the log keeps, and need a voucher |
| An offer never gives a duration to a claim without one | Claiming what one holds has set a new duration since 0.2.0 |
| **A lone member:** a tag as for a group, but judged by its edge's cell alone | chosen |

That cell knows all that it takes: who held the pair, and which claim on the edge came first, as no other can win. So no message was added. A lone tag is left out of the request's fingerprint, so a renewal can be repeated across the upgrade.
At first a lone tag counted as an update, by which the auction paces itself. The simulation showed another `upper_bound` than its calm run had, so it no longer counts.
A request without a producer had the same tags as any equal one, and now gets a number from its gateway.

## Showing

A claim's deadline is in its edge's cell, and the claim's row of the view at its load's home.

| option | why not |
|---|---|
| Send each deadline to the home | New messages in three methods, and more rounds for an expiry |
| Ask the running cell, as `explain` does | It has only the newest batch, and a list of claims is of one batch |
| **A table in the view of the edge's cell** | chosen |

The first thought was a list of the deadlines that a job has changed. An import sets them all in one job, which would have taken 24 bytes each that no cell is charged for. So a spare bit of each entry says whether it is shown, and only those that have ended are listed.
Entries of format 17 lack the bit, so the first job of format 18 shows them with no further rule.

The list of claims takes a filter, and no fourth column. So both clients read it with the code that they had.
