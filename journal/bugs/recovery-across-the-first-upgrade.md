# A forced recovery on log disks from before the upgrade from 0.1.0 stranded a graph

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** An outside test of the operator's tools upgraded the folders of 0.1.0's grid, wrote to them, put the log nodes' old folders back, and forced a recovery.
The workers' newer checkpoints went into the quarantine. One graph then had no checkpoint, and answered 503 and 429. `salvage` of the same folders, run before, found it whole. The folders of 0.2.0 to 0.4.0 pass.

**Cause.** After the upgrade that graph had moved to the exact method. The recovery did adopt its checkpoint, and the files in the quarantine were older ones. But its entry was written in the log's format, which has no field for a layout's method.
So the cells took the file for the auction's, and failed with "it is of another format". A log of 0.2.0 or 0.3.0 has no such field either, and any other newer field of an adopted graph was dropped in the same way.

We first suspected the conversion, and a test with only the old logs put back passed, as the graph had not moved yet.

**Fix.** On a log of a format before 17 the recovery and the upgrade are one entry, `RecoverAndUpgrade`, whose outcome is written in format 17. As two entries, a cut between them would have dropped the fields again.
To upgrade first would have made old files that are ahead of the log pass for converted ones.

**Cost.** One more command, which 0.4.0 cannot read. So all nodes need this program for such a recovery.

**Test.** `a_forced_recovery_from_a_released_log_adopts_a_graph_that_has_since_moved_to_the_exact_method` in `roundhouse`.
