# A follower 40 ms away could not keep up with 50 updates a second

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** An outside test of backups found it. Its lag grew to 28 s, and the archive then got a gap.

**Cause.** A feed ends at each job, and the follower asked for one after another.

**Fix.** If the first feed does not have all of a graph's batches, the rest are copied in 16 stretches side by side, with up to 48 calls under way.
A few graphs that each had 50 jobs a second still used those up at 80 ms. So from format 18 one call brings a graph's feeds for all listed batches, up to 256 KiB, and only the rest is copied in stretches.

**Cost.** Up to 48 of a log node's 64 places for such calls.

Results were copied four at a time. Now each graph has up to 64 reads of cells under way, as only one of 16 cells had before. So at 80 ms that one still gets 50 results a second, and a small one 800, for eight graphs at once.

**Test.** `test_a_far_follower_takes_no_round_trip_for_each_batch` and `test_a_far_follower_keeps_up_with_many_busy_graphs`.
