# A release that was sent after a claim had been saved did not end it

> Area: requests and claims. Status: fixed.

**How it showed.** With two busy matchings, an imported claim got a receipt for one batch, and its release one for the next. The pair stayed
claimed for good. Likewise a claim outlived the deletion of its edge, and one on no edge was granted because the edge came later.

**Cause.** Cells judge claims at the end of a job. A graph that skipped a close, or the batch that a creation takes, had a job with the
requests of several batches.

**Fix.** A graph with claims gets a job whenever their batch ends. If it has too many jobs waiting to take one, it takes no more requests
until it can. ([Since then](claims-batch-skipped.md) it gets that job at once, and only further claims wait.)

**Cost.** A close waits up to 1.2 s for a busy graph that has claims, so other graphs' results can be that much older. Such a graph answers
429 while it has four jobs waiting and claims in a closed batch. The ledger's format changed.

Measured on nine nodes, with five claims a second beside a busy second matching, and a storm every three seconds: at a round delay of 150 ms
the median claim takes 4.0 s in place of 2.2, and a write is held up for 1.9 s at most. At 500 ms it takes 20 s in place of 9, and writes get 429 for up
to 19 s. With eleven dispatchers that each wait for their answer, claims take as long as before. Waiting longer with the close would move the
cost to the other graphs.

**Test.** The three tests of `claims` in the ledger.
