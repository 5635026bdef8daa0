# Claims beside a mass outbidding take hundreds of rounds, and can break P10

> Area: the matching. Status: open. Summary: With a `switch_cost`, claims beside a mass outbidding take hundreds of rounds, and can break P10

**Found by** an outside test of [the filter](../filter.md), before any release had it.

**How it shows.** Three nodes of 32 MiB hold 45,000 loads with five edges each, and a `switch_cost` of 10. Random edges are claimed all the time, and 20,000 new loads each outbid a pair.
In 24 of 26 runs one job took up to about 900 rounds, and reported a switch cost of 0. Over 500 of its parts lost weight, although P4 did not need that. It held without claims, and on nodes of 48 and 64 MiB.
Once a job had not ended after 32 s. That did not come again in 25 runs.

**Cause,** by reading. A claim cannot be granted until its chain is judged, and that chain is longer than a pass. After 24 passes without progress the filter stands aside, for all chains and not only that one.

**Tried,** in `Lockstep` with cells of 0.6 to 3.5 MiB. The long jobs show there, with up to 1,682 exchanges, but no seed stood aside.

| attempt | outcome |
|---|---|
| A wide pass although a claim is owed | The longest job of each of eight seeds was just as long. |
| Standing aside after 400 or 500 passes | A job that keeps P10 in 1,358 exchanges then broke it. |
| The same after 1,500 passes | Kept, so that every job ends. No test gets there. |

**Test.** `claims_beside_bids_that_outbid_half_of_all_pairs_take_under_thirty_rounds` is expected to fail. The breach of P10 has none yet.
