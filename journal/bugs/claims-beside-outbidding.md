# Claims beside a mass outbidding took hundreds of rounds, and broke P10

> Area: the matching. Status: fixed. Summary: With a `switch_cost`, claims beside a mass outbidding took hundreds of rounds, and broke P10

**Found by** an outside test of [the filter](../filter.md), before any release had it.

**How it showed.** Three nodes of 32 MiB hold 45,000 loads with five edges each, and a `switch_cost` of 10. Random edges are claimed all the time, and 20,000 new loads each outbid a pair.
In 24 of 26 runs one job took up to about 900 rounds, and reported a switch cost of 0. Over 500 of its parts lost weight, although P4 did not need that. Once a job had not ended after 32 s.

**Causes.** The first guess was a claim whose chain is longer than a pass. That was wrong: the chains had two to four links. The first attempts in `Lockstep` missed it as they had no fleets.

- A claim on a fleet reached readers only in a pass, together with the pairs in its way. It had no precedence there, and passes that are far behind are full of the same awake loads. After 24 without progress the filter stood aside.
- The job without an end: a void pass with a smaller backlog than any before counted as progress, but did not set that record. So it counted again and again.
- Bids that P4 needs starved just like claims. There the cap of 1,500 passes stood aside, with an S of 0, in a job that was still making progress.

**Fix.** `filter/singles.rs` asks a made pair's lines for the undone pairs in its way, which takes three exchanges and which nothing blocks. Readers get it if it is claimed, or pays for both by itself.
Such a turn follows a pass that has left a claim out, and each pass from the fourth on that leaves P4 unmet. Void passes set the record too. All progress is then finite, so the cap is gone.

Entries are the exchanges of the longest job on 1×2 cells, and how many of the seeds reported an S of 0.

| attempt | 45,000 loads, 4 MiB, claims | 90,000 loads, 1 MiB, bids that P4 needs |
|---|--:|--:|
| before | 3,023; 5 of 6 | |
| singles for claims only (commit 3178f353 has this with the next line) | 60; 0 of 6 | 3,838; 1 of 4 |
| and the record, with no cap | | 5,126; 0 of 4 |
| **singles for all that pay** | 61; 0 of 3 | 703; 0 of 4 |

With claims only, readers had 0.70 of the bound thirty jobs after the bids. That stayed so while each job's turn began with the first load. As turns now go on from job to job, they have 0.97, and no job of two seeds took over 17 exchanges.
Earlier attempts failed. A wide pass although a claim is owed left the longest job as long. Standing aside after 400 or 500 passes broke P10 in a job that had kept it.

**Cost.** A job whose still pass leaves a claim out takes five more exchanges, where another pass took two. A job that P4 holds up has no cap on its rounds.

**What remains.** A wide pass and its retreat still take 30 to 100 exchanges, and `claims_beside_bids_that_outbid_half_of_all_pairs_take_under_thirty_rounds` is expected to fail.
The filter still stands aside if P4 is unmet after 24 passes and turns without progress at an S of 0. No input is known that gets there.

**Tests.** `filter_behind.rs`. Before the fix its first test broke P10 on three of five grids, and its third stood aside after 4,014 exchanges. On real nodes the first case held in ten of ten runs, with 67 rounds at most.
