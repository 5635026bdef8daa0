# Loads waited beside their free carriers for a job longer

> Area: the sampled matching, which is gone. Status: fixed.

**How it showed.** 30,000 edges that share no vertex came in batches of 20,000 and 10,000. The second result had 27,922 pairs.
`test_keys.py` failed for this now and then, and was eased.

**Cause.** A graph of which a quarter is new is sampled whole. This one did not fit its solver, so the relay left loads out at random.
Another pass was to follow if the solver was full, but that was judged by the pairs that it had gained, and most of its room had gone to old
ones.

**Fix.** Cells and relays say in the tally whether they have left anything out of a whole sample, and another pass follows just then.

**Cost.** Four more exchanges in such a job, and eight bytes in each tally.

**Test.** `lone_edges_are_matched_in_their_own_job_also_beside_older_pairs` in `measures/matching/tests/rounds.rs`. `test_keys.py` is as strict as it
first was.
