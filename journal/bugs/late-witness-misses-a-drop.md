# A late witness did not stop the cluster if only drops and creations were lost

> Area: the log, disks and recovery. Status: fixed.

**Found by** a tester of the core, who was trying to break [an earlier fix](late-witness-is-ignored.md).

**How it showed.** The log ran on old copies from before a drop and a creation. The witness returned, and the cluster stayed healthy with the dropped graph back.

**Cause.** A bookmark counts only writes and claims.

**Fix.** A witness keeps a second bookmark, of the tickets, which creations, drops, undrops and quotas with a ticket raise. To count those among the requests would have left gaps in the positions of receipts.

**Left.** The loss of nothing but closes, purges or changes of members goes unnoticed by a late witness. No edge or claim is lost with those. No fix has been tried.
A witness could show the position of its last sighting, but that would also stop a cluster that has lost only ticks. `a_node_that_knows_only_of_a_lost_close_stops_the_cluster` is expected to fail.

**Cost.** From format 16, up to four more bytes in an entry, and up to 4 kB in the cluster state.

**Test.** `a_node_that_knows_only_of_a_lost_drop_stops_the_cluster` in `sim`.
