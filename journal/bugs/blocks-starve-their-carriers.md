# With blocks, a market that was short of carriers never had a result

> Area: the matching. Status: fixed. Summary: Free loads took all room in the blocks, so no carrier got its price

**Who found it.** An outside test of the archive in release 0.4.0.

**How it showed.** One edge of weight 97 beside 72,000 loads with an edge of 5 to 3,000 carriers: the first job after the move to blocks did not end in ten minutes.

**Cause.** In its last resort a job proves its bound by giving each vertex the weight of its pair as its price. A resting carrier gets that only in a block. Each free load wished both itself and its carrier there,
wishes of equal urgency were granted loads first, and the loads filled the block in every cycle. In a trace, the prices stayed at the weight and the raises at 39 times that. The module claimed that wishes were drawn by lot, which held only among cells.

**Fix.** A further resort, in which a load waits until its carrier is in the block, and half of the cycles grant wishes by lot. Format 18 comes to it after 24 idle cycles.
Format 17 does after 1,024 in which neither the weight nor the prices gained, so a cluster that is stuck is mended once all its nodes have the new program.

**Cost.** Such a job still takes hundreds of exchanges: 170 to 440 for the market above, and 280 to 1,260 for one with uneven weights. That 0.4.0 ends no job after 1,024 idle cycles is not proved.

**Tests.** `a_job_ends_in_a_market_that_is_short_of_carriers`, and `a_job_of_format_17_ends_too_once_it_is_plain_that_the_release_would_not_end_it`.
