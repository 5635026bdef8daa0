# Under manual batches, a full cluster's backup did not fit its equal

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** A matching with hubs on four cells got 507 with 2,426 of its 4,200 edges restored. Its cells claimed 10 MB, and needed 6.

**Cause.** What is in an open batch is weighed with a margin, which grows with the batch, and a restore's batches are large. The ledger kept
that margin even after the close, so that what is full stays full until something is deleted.

**Fix.** It keeps no such floor for a restore. Before that gives up, it closes the batch, waits for its result, and tries again.

**Cost.** Some more batches at the end of such a restore.

**Test.** `test_a_cluster_that_was_filled_in_small_manual_batches_fits_its_equal` in `python/tests/test_whole_backups.py`.
