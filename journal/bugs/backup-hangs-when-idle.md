# A backup hung for five minutes and failed, on a healthy and idle cluster

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** Five small graphs were backed up while a road network had a slow job, and then that one. Some of many backups
at once failed in the same way.

**Cause.** Each backup gave every graph a job. A graph with four in hand was passed over without a word, and with no more writes
it never had a job at or after the backup's batch.

**Fix.** `CloseForAll` names the backup's graphs, waits until each can take a job, and is refused, and so repeated, unless each
got one.

**Cost.** That call has a field.

**Test.** `test_a_backup_of_a_graph_with_its_hands_full_ends_once_that_is_published` in `python/tests/test_whole_backups.py`.
