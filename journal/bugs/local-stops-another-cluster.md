# `roundhouse.local(folder=)` stopped a running cluster that was not its own

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** With one node paused, one call in three raised an error, and had stopped all nodes.

**Cause.** Half a second of one gateway's silence was taken for a stopped cluster, and `down` ran even if `up` had failed.

**Fix.** `up` itself refuses, by the processes and under the folder's lock. The shell that will stop the cluster is the one that
starts it, and stops it only if it did.

**Cost.** None.

**Test.** `test_local_leaves_a_silent_cluster_of_somebody_elses_running` in `python/tests/test_first_steps.py`.
