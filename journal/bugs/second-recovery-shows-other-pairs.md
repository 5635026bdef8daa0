# After two forced recoveries, one batch had two results

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** On three real nodes, the first recovery kept a short log, and the second the long one that the first had given up. `left/9000?batch=20` had named
a partner, and now named none.

**Cause.** The long log still listed its results as readable, but the graph had adopted a checkpoint of the first recovery's generation, which never had them.

**Fix.** A graph that adopts a checkpoint of a later generation than its log's shows none of the results before it.

**Cost.** A field in the ledger. Such a graph answers no read until its first new result.

**Test.** `no_result_is_read_from_the_checkpoint_of_a_history_that_never_had_it` in `sim/tests/adopted`.
