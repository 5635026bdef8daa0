# Founders that all boot again empty can displace the log

> Area: the log, disks and recovery. Status: open.

**Found by** the simulation's `--disks --seed 76`, when other changes had shifted its timing.

**How it showed.** All three founders had been replaced. They booted again with empty disks and their first configuration, and founded a second log. Nodes that then started followed it:
some put the real log into their quarantines, and a gateway sent writes to the new one.

**Cause.** Only the configuration says that a node has left, and those nodes had a stale one. Three empty founders outnumber the real log's nodes that answer.

**What was done.** The simulated operator never marked a node as left until such a fault, although `replace` does so as it ends. It now does too, in the scenarios with that fault, which so no longer restart a node on a stale file. A second reader checked that. The system is unchanged, and no fix has been tried.
A node could ignore a log that shares no member with its own. A gateway without a log would also have to remember the history's number.

**Test.** `nodes_with_a_stale_configuration_keep_their_log_if_all_founders_boot_again_empty` in `sim`, which is expected to fail.
