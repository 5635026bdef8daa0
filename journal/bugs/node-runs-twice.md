# Two processes of one node gave the log two majorities

> Area: the log, disks and recovery. Status: fixed.

**Found by** an outside test of the log.

**How it showed.** A log node was moved while its old machine was only frozen, or started it again. After a rolling restart or in a partition, each process had a majority, and positions were acknowledged twice.

**Cause.** Peers were known by their ids alone. The recovery's rule covered what an earlier life had promised, and not what it went on to promise.

**Fix.** [Incarnations](../incarnations.md) in the log's messages, and in the handshake.

**Cost.** About 15 bytes for each voter in each of the log's messages, and a small file that is synced when another voter starts. Nodes of 0.4.0 have no part in it.

**Test.** `crates/log/consensus/tests/group/twice.rs`, and `the_earlier_of_two_processes_of_a_node_does_not_take_the_connection_back`.
