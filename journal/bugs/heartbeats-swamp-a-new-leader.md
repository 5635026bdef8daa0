# After an outage of the log, its next leader could be sent every node's heartbeat in full several times

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** `a_nodes_traffic_grows_within_the_root_from_64_nodes_to_576` failed when the timing changed: a log node took in 5.0 times the bytes with nine times the nodes, where 4.5 are
allowed. It did so with one of three seeds before that change, too.

**Cause.** During the outage other nodes become deputies, and have told the leader nothing by which to abridge their squads' heartbeats. They sent those in
full to a node that had been elected and did not lead yet, and again every 50 ms.

**Fix.** A deputy that is out of touch, and would have to say everything, first asks with an empty call.

**Cost.** One more round trip for those deputies, in clusters of over twelve nodes.

**Test.** `a_nodes_traffic_grows_within_the_root_from_64_nodes_to_576` in `sim`, unchanged.
