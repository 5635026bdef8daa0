# A slow node's checkpoints were given to nodes whose disks were nearly full

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** On twelve machines, the leader moved a slow node's 13 chains to two nodes, whose disks ran full. A zone that was cut off then gave a gap of 81 s, and inserts got 507 from then on.

**Cause.** The leader never looked at a disk before it gave out checkpoints. It kept the third copy in its zone, which has few nodes, and replaced all of a slow node's at once.
No checkpoint could become stable without that copy, so nothing was ever freed.

**Fix.** A node is given a chain only if that leaves one and a half times its reserve, after the chains that are on their way to it. Stopped work needs only the space itself.
If no node of a zone has the space, the copy goes to another zone. If no third node has, checkpoints become stable on two, and the cluster is not healthy.
A worker does not begin a long fetch that its disk cannot take. A slow node gives up three large chains at a time. A low disk, or a node with two more than another, gives up one at a time.

Our first version of that last rule never moved anything. A node that was still fetching its chain counted as spare, and was dropped again.

**Cost.** With full disks a checkpoint has two copies where it would have waited for three. The leader takes a chain for three quarters of its cell's memory, which is an estimate, and does not know which nodes share a disk.

**Test.** Those in `cluster-state/tests/cluster_state/disks.rs`.
