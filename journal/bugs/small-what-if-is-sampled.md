# A what-if between two graphs of 4,096 vertices was sampled

> Area: betweenness, and graphs that fail. Status: fixed.

**How it showed.** An outside test of betweenness found it. The answer's `method` was `sources`, where the contract promises `exact`.

**Cause.** It counted the vertices of both sides together.

**Fix.** Each side is counted by itself.

**Cost.** At most 6,096 sources in place of the sample.

**Test.** `a_what_if_is_exact_if_each_side_is_small_although_both_together_are_not`.
