# One failed read deleted the log of a node that a forced recovery had once named as lost

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** On three real nodes, a recovery had named two as lost. They returned, and later saved 500 edges while the third was down. At their next start, reads of their logs
failed for 2 s. Both deleted their logs, and 450 acknowledged edges were gone.

**Found by.** A tester who was trying to break [an earlier fix](unreadable-log-is-written-over.md).

**Cause.** The configuration names such a node for good, and it throws its log away unless that has an entry of the new generation. Failed reads, or damage, hid those entries.

**Fix.** A damaged log is kept if its file of the term is of the new generation. If that file cannot be read either, the node waits.

**Cost.** A named node whose log and term both stay unreadable does not start until its `log-*` files are moved away. Its status says why.

**Test.** `the_unreadable_log_of_a_node_that_was_once_named_as_lost_is_kept` in `sim/tests/survivors`.
