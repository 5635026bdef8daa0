# Founders that all booted again empty displaced the log

> Area: the log, disks and recovery. Status: fixed.

**Found by** the simulation's `--disks --seed 76`, when other changes had shifted its timing.

**How it showed.** All three founders had been replaced. They booted again with empty disks and their first configuration, and founded a second log. Nodes that then started followed it:
some put the real log into their quarantines, and a gateway sent writes to the new one.

**Cause.** Only the configuration says that a node has left, and those nodes had a stale one. Three empty founders outnumber the real log's nodes that answer.

**Fix.** A node that sees a placement without one of the log's founders notes that in the name of an empty file, `retired-*`. From then on it drops every message to and from that node, and takes no placement that lists it.
It still answers it as a witness, since that keeps it from founding anything. The process that has just left is heard until it ends, as it may have clients.
The note is void after a forced recovery, which may go on from an older log. The handshake then keeps the first configuration out.

| other option | why not |
|---|---|
| the simulated operator marks a node as left at once, as `replace` does | That was done first, and hid the bug. It is undone |
| ignore a log that shares no member with one's own | Two replaced founders and a wiped one share a member with the real log. That case lost it too |
| treat the note as the configuration's `left` | Only the log heeds that. A worker of the first days is in the second log's placement, and would get its cells' messages |

**Left.** The empty founders themselves know nothing, so their own gateways take writes if no witness is in reach. That is the case of [all disks being old](old-majority-goes-back.md).

On real processes, a node of the old program acknowledged a write into the second log and put its own aside. With the fix it answered 503, and the real log came back whole.

**Cost.** A start on an old configuration waits 10 s for the founders as witnesses, as it does if they are dead. One empty file for each founder that has left, and one atomic load for each message. A worker with a folder from an earlier start of the same cluster, in which a founder was replaced, ignores that founder. Its messages say so, and an empty folder ends it.

**Test.** `nodes_with_a_stale_configuration_keep_their_log_if_all_founders_boot_again_empty` and `no_node_follows_the_second_log_of_two_replaced_founders_and_a_wiped_one` in `sim`.
