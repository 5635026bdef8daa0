# A follower 40 ms away could not keep up with 50 updates a second

> Area: backups, the commands and Python. Status: fixed in part.

**How it showed.** An outside test of backups found it. Its lag grew to 28 s, and the archive then got a gap.

**Cause.** A feed ends at each job, and the follower asked for one after another.

**Fix.** If the first feed does not have all of a graph's batches, the rest are copied in 16 stretches side by side, with up to 48 calls under way. A feed that spans jobs would need fewer calls, but also a new call and new nodes.

**Cost.** Up to 48 of a log node's 64 places for such calls.

**What is left.** A few graphs that each have 50 jobs a second use up the 48 calls at 80 ms. Results are still copied four at a time.

**Test.** `test_a_far_follower_takes_no_round_trip_for_each_batch`.
