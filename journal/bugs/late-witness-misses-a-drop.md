# A late witness did not stop the cluster if only drops and creations were lost

> Area: the log, disks and recovery. Status: fixed in part.

**Found by** a tester of the core, who was trying to break [an earlier fix](late-witness-is-ignored.md).

**How it showed.** The log ran on old copies from before a drop and a creation. The witness returned, and the cluster stayed healthy with the dropped graph back.

**Cause.** A bookmark counts only writes and claims.

**Fix.** A witness keeps a second bookmark, of the tickets, which creations, drops, undrops and quotas with a ticket raise. To count those among the requests would have left gaps in the positions of receipts.

**Manual closes, purges and changes of members** raise no ticket, so their loss still went unnoticed. From format 18 the state counts them, and the second bookmark's position is the sum of that count and the tickets.
Neither the witness's file nor its call changes. To show the position of its last sighting would also have stopped a cluster that has lost only ticks, and the file has no tag by which to gain a field.

**Cost.** From format 16, up to four more bytes in an entry, and up to 4 kB in the cluster state.

**Left.** The loss of nothing but batches that closed by themselves. No request is lost with those, but their numbers are used again.
To count those too was built (263b52f2), and passed 800 seeds of the sweeps. But the witnesses then also write while batches close without writes, and that timing made one case of a test of full disks meet [another bug](deletes-take-the-cells-space.md), which we could not fix.

**Tests.** `a_node_that_knows_only_of_a_lost_drop_stops_the_cluster` in `sim`, and the four after it, of which the last is expected to fail. Those of a manual close and of members fail without the count. That of a purge passes without it too, for a reason that was not looked into.
