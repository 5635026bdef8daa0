# Upgrading a cluster with a stuck job aborted two of its nodes

> Area: the log, disks and recovery. Status: fixed.

**Found by** a tester of the fixes for jobs without end.

**How it showed.** Nodes were upgraded one at a time. Two log nodes ended in their mailboxes' assertions, and all writes got 503 until they were started again.

**Cause.** A new cell ended the job, or began to swap, while an old one went on as before. Their messages for the same round differed.

**Fix.** After 512 rounds, a matching's job waits until the cluster has format 16, and is then replayed. Up to that round both programs send the same.

**Cost.** A sound job of that length also waits for the end of the upgrade. One was then found, and [the rule was changed](sound-job-held-in-an-upgrade.md).

**Test.** None in the project, as it takes the released program. The tester's script was run for both kinds of stuck job.
