# `salvage` refused sound folders if something was just running out

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** A cluster with deadlines was stopped a few seconds after its last write. `salvage` then failed: a graph came to 68,151 edges, and its last result had 68,177.

**Cause.** A salvage is compared with the last result if no update is unpublished. But a job that a deadline began has no updates, and still removes edges.
The salvage had rightly replayed such a job, which the stop had kept from being published.

**Fix.** It is compared only if no job is running either.

**Cost.** A graph that was improving by itself when it stopped goes without that check too.

**Test.** `a_salvage_is_not_held_to_a_result_that_a_running_expiry_has_overtaken`.
