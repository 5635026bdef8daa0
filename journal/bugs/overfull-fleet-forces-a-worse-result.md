# A batch without updates lost weight

> Area: the matching. Status: fixed.

**How it showed.** Once in some tens of thousands of results on real processes, the auction changed pairs in a batch that changed nothing, and the weight fell from 1,342,430 to 1,341,854. The matching was valid.

**Cause.** A claim and a bid took a fleet's last place in one job. Its result had only the claim, but the next job began with a fleet that was too full. Any such fleet forced the job to publish
whatever the auction had, though the published pairs were still right.

**Fix.** A fleet forces a result only if its capacity was cut, or a claim beyond its capacity has ended. A job that is not forced takes no cut with an overfull fleet, and no early change that loses weight.

**Test.** `a_batch_without_updates_loses_no_weight_after_claims_on_fleets`, which failed on two of its eight seeds.
