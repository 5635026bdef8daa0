# Judging claims in the cells

> Area: the sampled matching of release 0.1.0, which 0db576ae removed. Status: gone. Summary: judging claims in those exchanges, and keeping them in no memory

*This is about the sampled method, which [the auction](auction.md) has replaced.*

**Problem.** Two dispatchers could book one truck. A claim must be judged in the order of the log, against a load whose state is in
one row and a carrier whose state is in one column. At 2,500 claims a second nearly every job has some, so they may not add an
exchange. And a full cluster must take them, so they may not add memory. [claims-at-the-gateway](claims-at-the-gateway.md) has the
client's side. Only the chosen options were built; the others were weighed on paper.

## Where the order comes from

A cell sees only its own updates, so two cells cannot tell which of their claims came first. A position in each record would cost
every update bytes. Instead a claim's audience is the whole row and column of its edge. Each cell counts the claims of its two lines,
and so has a claim's rank in both for nothing.

## Who judges

| option | why not |
|---|---|
| The two homes, each for its own end | They must agree, which is two more exchanges before the pairs that give way can even be chosen. |
| The edge's cell, from broadcasts of which claims can still succeed | It fits five exchanges. But a solver may be moving the same pairs, so both ends must be frozen, and a fleet of 100,000 would be frozen in every job. |
| A second pass, only if a claim displaces a pair | In a stream, one claim in a few hundred is of a pair that has just changed. So every job would take nine exchanges. |
| **The solver: a claim is an edge that it must take** | Chosen. The relay sees all claims on a load, and the solver all on a carrier. The solver also ends the pairs that give way, so nothing can collide with it. |

Our first plan sent a claim to its carrier's solver. That fails when the load that must give way has a claim of its own on a carrier
elsewhere, as its pair is then needed at two solvers. So all claimed vertices go to the first solver. A job has 5,461 claims at most
at 64 MiB, which is little for one.

The contract's `contended` is just what the relay knows: an earlier claim on this load that was not bound to fail.

## Where the owner is kept

| option | bytes reserved for each load |
|---|--:|
| A table at the load's home, with the carrier and the owner | 18 |
| A table in the cell of the pair's edge | 9, in each cell that has the load |
| **In the load's own record** | 2 |

A claimed load is out of the problem, so it needs no price and no dual values. Their six bytes hold most of its owner. When the claim
ends, the load is priced again from its edges.

## A carrier with too many pairs

A lower capacity, a release on an overbooked carrier and a claim on a full fleet all leave one. Its lightest pairs are then the first
in the sample, and the solver sees a negative number of spare places. Homes count the excess, solvers subtract what they end, and no
job ends while any is left. So a cut of any size is safe, and an ordinary one costs no exchange.

## What the tests found

`tests/promises.rs` follows the contract's rules claim by claim, under random updates with quotas so small that all overflow.

- A carrier got more pairs than its capacity in one seed of 72. Cells of a column worked out the number of solvers from quotas that
  also depended on their rows, so two solvers were each given the same spare place.
- A home dropped a vertex while another cell's join was on its way, made it again as free, and then heard of the end of its old pair.
  The count of pairs wrapped, and the carrier looked full for good. Homes now forget only when no news is under way.
