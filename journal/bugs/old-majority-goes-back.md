# With most of the log's disks put back from old copies, the cluster went back and used batch numbers again

> Area: the log, disks and recovery. Status: fixed in part.

**How it showed.** One log node was down for a while. The other two were put back from copies of that time. The cluster was healthy at an
earlier batch, although its workers had seen later ones, and gave those numbers to other graphs.

**Cause.** A recovering log node asked only the other log nodes, and an old log looks like a sound one.

**Fix.** The leader tells up to eight other nodes, and the log nodes, which entry is committed. They keep that in memory and on disk, and a log node
also beside its folder. Between its two sweeps a recovering node asks them, and the second sweep does not end until some log has that entry. Nothing
is written meanwhile, so one newer disk still brings everything back. A minority of lost disks takes no committed entry away, so no witness can stop
a cluster that has lost nothing. A forced recovery voids what was seen before it.

**What no fix can reach.** Take two runs. In one, all machines lose power at time T. In the other they go on, and later every disk is put back as it
was at T (or its node has been down since). From then on, every node reads the same bytes in both, and so does the same. The first run must heal by
itself, and publish the open batch under the number that its receipts name. In the second, that number has had another result. A clock does not help:
the outage may have been as long. Nor do inodes or files' ages: a snapshot keeps them, and an innocent move changes them. If the only nodes that know
better are down, the two runs are alike too, until those return; waiting for them would let one lost worker stop the log for good.

Every start without a leader could skip to a batch number that is taken from the clock. That is not built. It saves no write, and the batches that were open at the snapshot, and all manual ones, would still get second results.
Ordinary restarts would leap by millions of numbers, which a forced recovery takes for a restore from 10⁸ on. A bookmark already tells a client exactly whether what it saw is gone.

**Cost.** Two new kinds of message. While entries are committed, up to ten small notices a second to each witness, and two syncs a second on it. A log
that starts without a leader waits 1 s if a witness is silent, and 10 s if most are. A witness lags by 0.1 s, and by 1 s if it restarts.

**Test.** `with_most_of_its_disks_put_back_from_old_copies_the_log_waits_for_a_forced_recovery`, `one_newer_disk_brings_everything_back_to_a_log_that_waits_on_old_copies` and
`the_log_starts_again_although_no_other_node_does` in `sim`; `three_nodes_whose_folders_are_all_put_back_wait_for_a_forced_recovery` in `roundhouse`.
`with_every_disk_as_old_as_the_copies_…` shows what is left, and is expected to fail. The case of a witness that starts late [was mended in part](late-witness-is-ignored.md).

The test `a_lone_node_uses_no_batch_again_on_a_snapshot_of_its_whole_disk` shows what remains of this among [the known issues](../../docs/known-issues.md).
