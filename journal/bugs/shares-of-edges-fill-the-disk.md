# A job on 30,000 edges took 200 MiB of temporary files

> Area: betweenness, and graphs that fail. Status: fixed.

**Found by.** A tester of betweenness.

**How it showed.** A trunk line of 100 depots took 7,000 bytes an edge, where 150 are promised. On disks of 128 MiB its job failed and began again for ever. A revision wrote over 1 GiB.

**Cause.** Each edge of each sampled path was appended to a file, and sorted at the end. The lists of pairs and of stale pairs also followed the sample and not the graph: up to 10 MB each.

**Fix.** From format 16, there is a sum for each edge in memory if that fits. Otherwise the file is folded to one share for each edge whenever it has one and a half.
A list of pairs gets 32 bytes of disk an edge, or else memory. If it fits in neither, the pairs are not retained, or the revision is given up.

**Cost.** A small graph with very many pairs and little memory draws a new sample more often.

**Test.** `many_long_paths_take_little_of_the_disk_and_give_every_edge_its_score` (`measures/betweenness/tests/disk.rs`).
