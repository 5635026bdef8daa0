# A forced recovery ran format 18's checkpoints in format 17

> Area: the log, disks and recovery. Status: fixed. Summary: after a recovery from a log of before the upgrade, a large matching's summary and pairs disagreed for good.

**How it showed.** An outside test of the upgrade found it. It put back copies of the log's disks from before the upgrade, and forced a recovery. Graphs with a `switch_cost` then had a summary
of 2308 pairs and lookups of 2309, `pairs` was cut off every time, and results undid pairs at a loss.

**Cause.** The graphs adopted the workers' checkpoints of format 18, and the cluster stayed in the log's format 17. Its jobs know neither the auction's filter nor the table of deadlines, and left both stale.

**Fix.** There are two parts.

- A worker with checkpoints of a later format says that it is still checking. The leader then sends `ShowFormat`, and the worker learns their format, which its answer names. The leader logs that upgrade before the recovery, and waits for no member or follower.
  So the recovery goes by format 18's rules, and every job that gets a new number runs in 18. If the answer comes late, or the log must first be rebuilt, the upgrade is the leader's next chore.
- A cell never runs in an earlier format than that of the checkpoint which it has loaded. That covers the jobs of a log of 0.3.0 or earlier, which are closed before the format can rise,
  and a checkpoint whose batch the log has closed without committing that. All replicas load the same file, so they agree.

A field in the answer could not tell the format, as the answer was packed in 17. Exports are never adopted, and a move that begins later imports in the raised format.
A salvage reads each checkpoint in its own format and replays only plain updates, so it needed no change. Those two were read, not run.

**The first fix lost data.** There the worker learned the format as it listed its files. An outside test put the log nodes back with their old program too. That leader could not hear the answers, took the workers for silent, and went on without them: 1,000 of 5,000 edges.
It now waits, as it does for any worker that is checking, until the log nodes have the new program.

**Cost.** Once a worker has shown a checkpoint of format 18, nodes of 0.4.0 cannot take part in that recovery. They could not load the file either. A leader of 0.4.0 says only that the workers check their checkpoints.

**Test.** `a_recovery_from_a_log_of_before_the_upgrade_runs_no_later_checkpoint_in_the_old_format`. The second part has no test of its own.
