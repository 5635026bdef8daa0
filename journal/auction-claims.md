# Claims in a job of two exchanges

> Area: the matching. Status: current. Summary: judging claims within a job's two exchanges

**Every cell judges all of a batch's claims, on evidence that travels with the totals.** A job with claims or releases takes two exchanges
like any other, and a claim is still answered by the result of its own batch.

## The problem

The auction's first way of judging claims had five steps: ends of claims, proposals along the row, the first of each load to the column, the
grant, and its news. It was right, and passed the simulation. But dispatchers claim all the time, so every job would have taken five
exchanges again, and freshness would have been back at 11 hops. No test showed that. It came out of counting the hops of the benchmark's claims.

## The options

| option | exchanges | why not |
|---|--:|---|
| Grant at once what is already a pair, and judge the rest slowly | 2 or 5 | With 750 claims in a job and 1% of the pairs changing, some claim always misses |
| Let the row and the column judge by themselves, in one step | 3, or 4 with fleets | 7 hops are 1.05 s at 150 ms, before any work |
| Grant in the batch's job, and show it in the next result | 2 | The contract allows it. But the gateway and three checkers would have to learn it, a refusal's reason would have to be true one batch later, and a move between the two jobs would drop the grant |
| **Gather the evidence in every cell** | 2 | chosen |

Only the first way and the last were built. Two exchanges can bring anything to every cell, and a job's claims are few. What makes it
work is that a claim reaches its whole row and column with the batch, so the cell that holds a pair in its way can say so in the first step.
The state of a vertex comes from its home, so a claim on an edge of the same batch needs no wait for joins.

## What it costs

- A row may have to copy all the evidence for every cell of a column. So a job takes 3 / (rows + 2) of the claims that a sampled job does.
  With seven rows that is five sixths as many a second.
- A grant that overfills a fleet needs its weakest pair, which is not gathered. That job takes five exchanges.
- The edges of a released load are not covered until its row has heard. Until then the bound has twice the greatest weight added for each
  release. If that comes to over a 32nd of the weight, the job takes a third exchange. In a stream [that limit is now a third](claims-cost.md).
