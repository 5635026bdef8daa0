# With most of the log's disks emptied, the cluster went back, said healthy, and gave old batch numbers other results

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** Two of three log nodes came back empty beside a stale one. On 16 nodes all three did, beside the workers' checkpoints.

**Cause.** The recovery waited if a majority was damaged, and took an empty log for a sound one. Nothing but the log remembered that the
cluster had been founded.

**Fix.** The first command waits until every voter has a term. So once the history has a name, a voter without one has lost its disk, and if
a majority has, the log waits for a forced recovery. Every node also notes on its disk that it has served, and a leader asks up to eight
beyond the log's before it founds a cluster.

**Cost.** Availability: the log also waits when the one disk that is left happens to have everything. A first start takes about 0.1 s
longer, and 5 s if one of those nodes is down; it needs a majority of them.

**Test.** `with_most_of_its_disks_emptied_the_log_waits_for_a_forced_recovery` in `sim`.
