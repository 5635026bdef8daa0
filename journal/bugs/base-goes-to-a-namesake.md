# Under manual batches, a base was given to the wrong graph of a name

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** An outside test of backups found it. `restore --batch 1` gave an empty graph and status 0, where 100 edges had been published.

**Cause.** A dropped graph and its successor are both alive at the last closed batch, and the follower joined bases to graphs by name.

**Fix.** It joins them by id. A reader does not use a base that 0.4.0 gave to two namesakes, and never lets one graph stand in for another that lacks a base.

**Cost.** None.

**Test.** `test_a_base_is_not_taken_for_that_of_a_dropped_namesake`.
