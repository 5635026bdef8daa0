# One slow clock put batch time hours ahead

> Area: requests and claims. Status: fixed.

**Found by** a tester of the log, and later by seed 43 of `roundhouse-sim --dispatchers --deadlines`.

**How it showed.** One of three clocks went from two hours slow to one hour slow while another node restarted. Batch time ended two
hours ahead, and a claim for 30 minutes was gone in 8 s.

**Cause.** With two nodes up, the time that a majority has reached is the slower clock's. The log took that for all clocks having
been set back, and from then on added the differences between readings. So the step, and then the return of the third node, each
counted as an hour that had passed.

**Fix.** A reading that is behind batch time goes into an entry only if a majority's clocks agree on it. Otherwise the leader counts the time.

**Cost.** While no majority agrees, downtime does not count. It is made up for as soon as one does.

**Test.** `a_slow_calendar_that_steps_while_a_right_one_is_away_ends_no_offer_early`.
