# With text ids, many changes make a vertex's edges unreadable

> Area: the matching. Status: fixed.

**Found by** a tester of moves and a tester of the gateway.

**How it showed.** Once an open manual batch had changed over 32,768 edges of a vertex in a cell, its `edges` got 503 until the batch was closed. A timed batch did the same until its result came.

**Cause.** To break ties by name, the cell kept every changed edge in a map, and gave up when that was full.

**Fix.** `first_by_name` adds the changes up in bounded passes, as `Heaviest` does for weights.

**Cost.** Such a read holds the cell for two passes, or a few more with a high `limit`.

**Tests.** `a_hubs_edges_can_be_read_however_many_the_open_batch_changes`, and that of `worker/src/ties.rs`.
