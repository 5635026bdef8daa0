# A forced recovery went on without late workers that alone had the newer checkpoints

> Area: the log, disks and recovery. Status: fixed. Summary: A recovery from old copies did not wait for one or two silent workers, and lost what only they had

**Found by** an outside test of recoveries. Release 0.4.0 has it too.

**How it showed.** The three log nodes of five came back on old copies, and a recovery was forced. The two workers started 10 s late. The cluster was healthy with 1,000 of 5,000 acknowledged edges, and the workers' checkpoints went to the quarantine.

**Cause.** The recovery waited only if as many workers were silent or lost as a checkpoint has copies. That assumed that each node which answers still has the files that it was given, which is untrue of an old copy.

**Fix.** It waits for every worker that is not named as lost.

**Cost.** One dead worker that the operator has not named holds the recovery up. The status names it.

**Test.** `a_recovery_waits_for_a_single_worker_that_nobody_has_named_as_lost`. An older test let one dead worker go unnamed, which was this bug's assumption. It now names it.
