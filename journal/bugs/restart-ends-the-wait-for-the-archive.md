# A restart ended a dropped graph's wait for the archive

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** A graph was dropped while the follower was a moment behind, and the log's nodes then restarted. The archive lacked the graph's last acknowledged updates, although its follower was back within seconds.

**Cause.** The log says that a dropped graph waits, but the nodes keep only in memory which archives there are. A leader that had heard of none ended every wait at once.

**Fix.** Such a leader lets the waits run on. They end when it hears how far an archive has come, when writers need room, or after their 30 s.

**What is left.** A graph that is dropped after a restart, and before the follower's first round, begins no wait. The archive names that loss.

**Test.** `test_a_dropped_graph_waits_for_the_archive_through_a_restart`.
