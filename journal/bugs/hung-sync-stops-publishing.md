# One node whose syncs hung stopped all publishing

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** `fdatasync` hung on one node of three. The log went on without it, and neither graph published again.

**Cause.** The syncs of checkpoints filled the four threads that the cells' steps also use. The node's heartbeats went on and said nothing
of it, so it kept its cells and its share of the checkpoints.

**Fix.** A worker's syncs have threads of their own, and are timed. While one has hung for 15 s the node says that it is ailing, and its
work is moved.

**Cost.** Up to three more threads while checkpoints are being written.

**Test.** `writes_and_results_go_on_beside_a_node_whose_syncs_hang` in `sim`, whose disks can now hang.
