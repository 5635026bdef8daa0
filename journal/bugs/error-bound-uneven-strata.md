# A contraction's score was outside `error_bound` in three results of ten, where some strata held many more vertices than others

> Area: betweenness, and graphs that fail. Status: fixed.

**How it showed.** 4,000 customers with up to six routes each, and 240 depots that are all hubs, a third of them behind one gate. The gate's
score was outside the bound under 16 seeds of 50. On a like graph it was off by 2.3 times the bound.

**Cause.** The term for what no sample saw took the strata to be alike: 3.5 of the average one. But a stratum is an even share of the *edges*.
A hub brings it a load of 1 and another vertex up to 33, so one sample may stand for many times the usual vertices. A remote part in a few such
strata is missed far more often than its size suggests, and no noise shows it.

**Fix.** The term is now at least the size of the largest set that the job's own strata miss 3 times in 100 (`unseen_max` in `gathered/strata.rs`).
Where they are even, that is what it was.

**Cost.** A wider bound where strata are uneven. No score changes.

**Test.** `the_bound_by_a_contraction_whose_strata_are_uneven_is_missed_at_most_once_in_ten` (`measures/betweenness/tests/misses.rs`), and `a_set_hides_in_the_largest_strata` for the term alone.
