# The hub of a star scored 1.0000017

> Area: betweenness, and graphs that fail. Status: fixed.

**How it showed.** A star that was searched by contraction listed its hub with a score just over 1.

**Cause.** An estimate can pass 1. Only the searches of the whole graph cut it back.

**Fix.** The ranking cuts it back, for every method. That can only bring a score nearer to the truth.

**Cost.** None.

**Test.** `the_hub_of_a_star_scores_no_more_than_one` in `measures/betweenness/tests/sampled.rs`.
