# from-postgres saved changes that came after the loss of a partition

> Area: connectors and the chart. Status: fixed.

**Found by** a reviewer of the bug notes.

**How it showed.** For up to a second after a partition with rows was dropped or truncated, later rows reached the graph. Its results then had a state that the table never had.

**Cause.** The catalogue was looked at once a second, or when the stream described a table anew. It does not describe the other partitions anew.

**Fix.** It is also looked at before each request that has updates.

**Test.** `test_no_change_is_saved_that_follows_the_loss_of_a_partitions_rows`.

**Cost.** A query for each request. A lone row took 12 ms to the log, before and after.
