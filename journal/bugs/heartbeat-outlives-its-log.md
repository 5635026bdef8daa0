# A heartbeat of a log that had been put aside deposed the real leader

> Area: the log, disks and recovery. Status: fixed.

**Found** by a story of the simulation, when [quicker elections](../quick-elections.md) changed its timing. openraft failed an assertion in the real log's leader.

**Cause.** A node had led a log without a beginning, and had put that aside. A task of the old openraft still sent an `Append`, 190 ms later. Calls are stamped as they leave, and by then the node had
caught up with the real log. So the stamp said that its log was founded, and the receiver followed the stray term.

**Fix.** A link sends nothing once the copy of the log that it was made for is no longer the node's.

**Test.** `the_cluster_goes_on_once_two_real_disks_are_back`, in its last case. It shows the bug only with that timing.
