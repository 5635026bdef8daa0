# A node of 0.2.0 could not start while a new command's `add` was pending

> Area: moves, growth and room. Status: fixed.

**Found by** a tester of the operator's tools.

**How it showed.** In a cluster that was half upgraded, restarting an old node failed with "unknown field `enlisted_as`".

**Cause.** [An earlier fix](corrected-node-taken-for-another.md) wrote that field as soon as it listed a node, whatever the cluster's format.

**Fix.** The command writes it just before it tells the log of the node, and only if the log has format 16. Only that format can make use of it.

**Cost.** One more call to the leader. Until the upgrade has ended, a pending node whose address is corrected is taken for another, as in 0.2.0. `drain` then removes it.

**Test.** `only_a_cluster_without_old_nodes_gets_the_hash_in_its_file` in `roundhouse`.
