# A large road network was ranked half as often as by 0.3.0

> Area: betweenness, and graphs that fail. Status: fixed. Summary: A large road network was ranked half as often as by 0.3.0

**Found by.** The benchmark of release 0.4.0, and an outside test of freight.

**How it showed.** With 3M depots on 128 nodes at 150 ms a round, results came every 6 to 8 s, and at worst after 19 s. Release 0.3.0 took 4 s.

**Causes.** One cell joined all pairs over [the hierarchy](../betweenness-hierarchy.md) while nineteen waited. That design had been judged by the sum of all CPU-seconds.
And once jobs take 10 s, each [waits for the last one's checkpoint](../betweenness-disk.md#nodes-that-fail-more-often-than-jobs-end), which at 150 ms a round takes 10 to 18 s.
We saw that in the leader's closes for `tiered`: jobs of 14 to 16 s, and 10 to 12 s of rest between some. For `roads` it is inferred, as the gaps of 19 s did not come again.

**Options for the core.** The work is from `accuracy roads --vertices 3000000 --grid 4x5 --own-nodes` on a busy machine. The gaps are from single runs of `peers/rows.py roads --duration 24s` on an idle one with 32 cores.

| who takes the 4,100 × 4,100 pairs | seconds of each | median gap, s | longest | CPU-s of the whole run |
|---|--:|--:|--:|--:|
| one cell, by a hierarchy | 0.65 to build it, and 5.5 | 6.2 | 7.1 | 757 |
| eight cells, of which each builds it | 0.65 and 0.7 | | | |
| ten such | | 3.9 | 4.2 | 918 |
| **all twenty, by searches** | 1.05 | 3.7 | 4.0 | 944 |

**Fix.** From format 18 on, sixteen cells or more search as in 0.3.0. Fewer share the pairs of a hierarchy, so that they are about as quick as searches would be: one of three cells, three of six, and seven of nine.
On a slow network, jobs of under 25 s wait for no checkpoint, unless a node has restarted within the last three.

| `peers/rows.py`, the versions in turn on 32 idle cores | median gap, s | longest |
|---|--:|--:|
| `quick-roads`, 0.3.0 | 3.77 / 3.87 / 4.31 | 3.96 / 4.05 / 4.41 |
| `quick-roads`, 5d9d80a8 | 3.68 / 3.81 / 3.57 | 3.73 / 3.90 / 3.63 |
| `tiered`, 0.3.0, once | 13.3 | 29.0 |
| `tiered`, before this change, once | 13.8 | 28.5 |
| `tiered`, 5d9d80a8, once | 17.4 | **30.2** |
| `tiered`, 0cab5389, once, on a host that took 476 CPU-s from it | 18.0 | 18.7 |
| `hubs`, before this change, once | 3.0 | 7.5 |

**A first try failed.** In 5d9d80a8 the wait stayed if a job had lately been done again. But each job with a checkpoint probably seems so for a moment, until all its cells have been heard from. So the rule goes by restarts.
Whether the jobs of `tiered` now take 17 to 18 s because of the host, or because a checkpoint runs beside them, is not known. They took 13 to 16 s.

**Cost.** On twenty cells a job takes about 15 CPU-seconds more, as in 0.3.0. On a slow network the first fault may leave three jobs to run, and not two.
Why such a checkpoint takes so long was not looked into.

**Tests.** `the_busiest_of_many_cells_has_a_small_part_of_the_work_on_the_core` and `on_a_slow_network_only_very_long_jobs_wait_for_a_checkpoint`.
