# Under manual batches, the time decided at which batch a graph spread

> Area: moves, growth and room. Status: fixed in part.

**Found by** a review of the known issues.

**How it showed.** Two equal clusters got the same manual batches, and one client paused for 3 s after each. Its matching spread after the seventh batch, and the other's after the ninth. Their pairs differed from then on.

**Cause.** Only the move from the exact method followed from the batches. Any other was begun by the leader's look every half second.

**Fix.** A matching that is not on its widest grid now has a mark too, and spreads before the close of the first batch that takes it past that.

**Cost.** It spreads at about twice the size: at 41% of a cell's room or 28 MiB with its working memory, and not at a sixth or 8 MiB without. Near the mark a close waits for the cells to weigh its batch, and then for the move.

**What is left.** Betweenness still spreads by the leader's look. A mark needs the cells' answer before each close near it, which they give only between jobs, so closes for all graphs would wait minutes.
A move for want of room follows the first refusal, and so depends on how batches are cut into requests and on which workers are up. To make it follow from the batches, it would have to wait for every absent worker.

**Tests.** `p6_a_matching_under_manual_batches_spreads_alike_however_long_its_client_pauses`. What is left has no test: with pauses, and with a worker that restarts, a graph of betweenness still spread at the same batch.
