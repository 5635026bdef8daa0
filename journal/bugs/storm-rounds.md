# Deleting a thousand pairs took two thousand rounds

> Area: the sampled matching, which is gone. Status: fixed.

**How it showed.** In a weighted market, 40 deleted pairs took 50 rounds and 1,000 took 2,086. Beside one full fleet, 5,000 took 54 rounds
on three nodes and 374 on a grid of 17 by 17.

**Cause.** All of it was in the audits. Each load named its single greatest gain, so all named the same carrier. Everything went to one
solver, so the invitations were divided by the rows, and a fleet's pairs by the rows again. Each pass sampled what the one before had
invited, which was stale by then. And a solver that had put 64 bidders into a fleet cut its searches short before they found an old pair.

**Fix.** An audit is a step of its own, just before its pass. Each load draws among its gaining edges by lot. A carrier stays with its own
solver, and its cells send as many of its lightest pairs as it has bids, with no second invitation. The solver takes the bidders first. Up
to 10,000 deleted pairs now take 10 to 16 rounds in both cases, on one cell, on three and on 17 by 17.

A batch that frees hundreds of thousands of loads has [another cause](great-storm-on-few-nodes.md).

**Cost.** A pass with an audit has five exchanges, where it had four.

**Test.** `deleting_thousands_of_pairs_in_a_market_or_beside_a_full_fleet_takes_under_thirty_rounds` in `measures/matching/tests/rounds.rs`.
