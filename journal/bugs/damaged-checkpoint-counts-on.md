# A node that had sent a damaged checkpoint went on counting as its replica

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** By reading, and then in the simulation: a wiped node fetched the same damaged file again and again.

**Cause.** The receiver threw the copy away and told nobody. The sender found out only at its own scrub, up to two minutes later.

**Fix.** The receiver asks the sender to check its file.

**Cost.** Protocol: one call more.

**Test.** `a_node_that_is_sent_a_damaged_checkpoint_tells_the_sender` in `sim`.
