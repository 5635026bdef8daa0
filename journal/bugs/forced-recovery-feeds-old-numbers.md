# An ordinary forced recovery often ended in a cluster that published nothing

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** The cluster was killed with closed, unpublished batches, and a recovery was forced. The cells ran batch 2 while the
leader waited for 1000000000002.

**Cause.** A follower fed relays from its ledger after it had applied the closes, and before the entry that renumbers them.

**Fix.** The feed answers only from a ledger that has reached the node's generation, on a node that has recovered.

**Cost.** A log node that restarts feeds no relay until it has recovered. Relays ask the others.

**Test.** `no_relay_is_fed_the_old_number_of_an_unpublished_batch` in `sim`.
