# Deleting forty pairs took 46 rounds on a wide grid

> Area: the sampled matching, which is gone. Status: fixed.

**How it showed.** With no fault, on 17 by 17 cells. Forty loads lost heavy contracts, and could displace cheaper loads, which could displace
still cheaper ones. The job took 45 exchanges there, 25 on 8 by 8, and 10 on three cells.

**Cause.** The prices still showed the contracts, so only an audit could prove the bound. Each cell added the greatest gain that it saw for each
load, so a load with edges in 17 columns counted 17 times. The job went down the ladder, one audit a rung, until even that was little.

**Fix.** From a job's second audit on, the homes of the invited loads hear those gains, and take all but each load's greatest off the bound.
The case now takes 15 exchanges. A job with one pass after an audit, or none, comes to just what it did.

**Cost.** A new kind of message between cells, of 12 bytes for each such invitation. Longer jobs end sooner, with other pairs and another
bound, so the folder's format changes.

**Test.** `deleting_pairs_above_a_ladder_of_cheaper_loads_takes_under_thirty_rounds_on_a_wide_grid` in `measures/matching/tests/rounds.rs`.
