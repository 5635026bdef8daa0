# A release that was sent after a claim had been saved did not end it

**How it showed.** With two busy matchings, an imported claim got a receipt for one batch, and its release one for the next. The pair stayed
claimed for good. Likewise a claim outlived the deletion of its edge, and one on no edge was granted because the edge came later.

**Cause.** Cells judge claims at the end of a job. A graph that skipped a close, or the batch that a creation takes, had a job with the
requests of several batches.

**Fix.** A graph with claims gets a job whenever their batch ends. If it has too many jobs waiting to take one, it takes no more requests
until it can.

**Cost.** A close waits up to 1.2 s for a busy graph that has claims, so other graphs' results can be that much older. Such a graph answers
429 while it has four jobs waiting and claims in a closed batch. The ledger's format changed.

**Test.** The three tests of `claims` in the ledger.
