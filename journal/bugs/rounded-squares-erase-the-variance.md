# The best vertices missed `error_bound` by ten times where paths tied three ways

> Area: betweenness, and graphs that fail. Status: fixed.

**Found by.** A tester of betweenness.

**How it showed.** 30,000 servers on three switches, in one cell: a bound of 5.5e-6, which has no variance in it, and errors of 5e-5.

**Cause.** A variance is the mean square less the square of the mean. The squares were summed in `f32`, and adding 1/9 to that 640,000 times lost more than the whole difference.
A revision subtracts from the same sums, so it could leave a former hub with less than nothing.

**Fix.** From format 16, every sum of squares is rounded up, also when a share is taken back. So it is never too low. A pair gives a share of at most 1, so the variance is capped at
score × (1 − score), which keeps what revisions leave from widening the bound. `f64` would have taken a third more memory, and a second layout for jobs of format 15.
Pairs that were drawn in format 15 are drawn anew at the first change.

**Cost.** At 640,000 pairs in one cell, the squares are up to 8% too high.

**Test.** `pairs_cover_hubs_whose_paths_tie_three_ways` (`measures/betweenness/tests/coverage.rs`).
