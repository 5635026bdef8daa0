# Six deleted pairs started the whole graph anew

> Area: the matching. Status: fixed.

**Found by** a tester of the matching.

**How it showed.** Deleting the pairs of three small fleets with 40,000 bidders took 43 rounds, and undid 36,000 unrelated pairs despite a `switch_cost`.

**Cause.** A load does not bid for less than half a step, so each of thousands kept a small raise. Their sum held the bound up, and a job that stalled matched everything from nothing.

**Fix.** While a job lacks its proof, a carrier with such a crowd is raised in place of its loads. A job that stalls keeps its pairs, and changes one only for a gain.

**Cost.** A pass over the crowded carriers in each exchange that lacks a proof.

**Test.** `deleting_a_crowded_fleets_pairs_takes_few_exchanges_and_undoes_no_other_pair`.
