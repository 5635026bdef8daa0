# A forced recovery whose leader changed halfway did not bring back a new graph

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** In the ledger alone. The surviving log ended in closes that were never committed, and that had run ahead of the checkpoint of a graph which it had never heard of.

**Cause.** Only its number tells such a graph from one that the log has dropped. The recovery's first entries used that number up, so the next leader could not tell.

**Fix.** The ledger keeps the numbers as they were before the first of those entries, until the generation begins.

**Cost.** One more field in the ledger, which is empty at other times.

**Test.** `also_if_the_recovery_is_cut_off_after_its_first_entry` in `log/cluster-state/tests/cluster_state/tail.rs`.
