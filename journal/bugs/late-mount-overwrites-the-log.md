# A disk that was put back under a running node was overwritten

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** An outside test of operating started three nodes without their disks, and then mounted those. After a restart the real log was on no disk, and in no quarantine.
A cluster's folder that was moved to another disk took writes for 9 s more, and lost them. And `up` in a folder that had been removed took the old nodes for its own, and hung.

**Cause.** A node knew its folder by its path, and put its files back over whatever was there. A sync did not ask whether its file still had a name. `up` knew nodes by the path of their configuration.

**Fix.** [A node knows its folder by what it is](../folders-by-identity.md). `up` refuses at once while nodes of an earlier folder run.

**Cost.** Two `stat` calls for each sync, not measured. Writes pause for half a second, and until all files are back, when any is removed. A node whose folder was swapped needs an operator to start it.

**Tests.** Those in `node/linux/src/folder/restore.rs`, and the first four in `tools/roundhouse/tests/operate/slips.rs`.
