# Full disks are reported as a lost quorum

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** Writes, deletes and claims all got 503 with "no quorum", and no warning came first.

**Cause.** No node knew how much of its disk was free.

**Fix.** Heartbeats carry that. The status and an alert warn, and the leader refuses inserts while a reserve is left. It does so only when no majority has space, since one full disk has always been survived.
A file of ballast was weighed for disks that another program fills, but that program would take the freed space too. There the 503 now names the full disk, if the gateway's is one.

**Cost.** A call to the kernel for each heartbeat.

**Test.** `disks/space.rs`, in the simulation.
