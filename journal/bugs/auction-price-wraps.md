# The auction's bound was below the optimum

> Area: the matching. Status: fixed.

**How it showed.** Seed 106 of `every_result_is_right_and_every_job_ends_whatever_each_line_decides`, whose bids come to the greatest weight.
The first runs had used 36 of its 1,000 seeds.

**Cause.** A sweep moves a step from a carrier's price to its load's. Near 2^32 that passed the 40 bits of a price. The price wrapped to nearly zero,
and its edges were not covered again, as it had seemed to rise.

**Fix.** No price is set above the greatest weight. No release had the bug.
