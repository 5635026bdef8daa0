# A full cluster's graphs did not fit an equal one if each was restored with `--graph`

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** A tester of full clusters restored eight graphs one by one. The last got 507.

**Cause.** With `--graph` the backup's layouts were not used. Using them passed one run of two: between the commands the cluster is half empty, so graphs spread and cells were evened out.

**Fix.** A missing graph is put where it was, and its room stays promised. While any is, no graph spreads and no cell is moved for balance.
That alone failed three runs of three, as the empty first graphs had shrunk in the old cluster. So if a restore finds no room, graphs that were never written to go to one cell, and [other work is shifted](room-depends-on-the-placement.md) out of its way.

**Cost.** After `restore --graph`, that lasts until another client writes.

**Test.** `the_graphs_of_a_full_cluster_fit_an_equal_one_if_they_are_restored_one_by_one`.
