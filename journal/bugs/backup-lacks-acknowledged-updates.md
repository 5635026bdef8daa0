# A backup that was taken straight after a load lacked most of it, and said that all was well

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** `load` saved 4,000 routes, and `backup` followed. It ended with 0, and held 301 of them.

**Cause.** In a cluster with only its first two graphs, and no sources, the backup was of the newest *published* batch. While a job of betweenness runs, that may be minutes
behind what has been acknowledged. With any other graph in the cluster, a batch was closed for the backup, and it had everything.

**Fix.** A batch is also closed if one of the backup's graphs has updates that no result shows. Under manual batches it takes the last one that was closed.

**Cost.** Such a backup waits for that batch's jobs.

**Test.** `test_a_backup_has_what_was_acknowledged_before_it_began` in `python/tests/test_whole_backups.py`.
