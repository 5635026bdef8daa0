# A cluster with `--blocks` ran the auction for `compat`

> Area: the matching. Status: fixed.

**How it showed.** In the simulation with `--blocks`, nearly every seed gave other pairs than the same batches did without faults.

**Cause.** An entry of the log is written in the format of the state that proposes it. Before the founding that was format 15, which has no place for a layout's `has_blocks`. So the first graphs lost it on their way into the log, although the cluster began in format 17.

**Fix.** The provisional state of a cluster with blocks is in format 17. No older program can join such a cluster in any case, as the setting is in its fingerprint.

**Test.** `every_promise_is_kept_by_blocks`.
