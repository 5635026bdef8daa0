# Under manual batches, results depended on the size of requests

> Area: the matching. Status: fixed. Summary: Under manual batches, the size of requests decided when a graph left the exact method

**How it showed.** The same ten batches left the exact method in the sixth if sent as requests of 1,000 updates, and in the fifth as requests of 10,000. All results from there on differed, against P6.

**Cause.** The graph moved at the first insert that found no room, and a request is charged for its worst case.

**Fix.** It moves in the first batch that really takes its cell past a mark. A close that may do so has the cell weigh the batch first, and waits for the move.

**Cost.** Such a close waits for the earlier jobs. Under manual batches a graph is exact only up to 30% of a node's room, and not 60%. If other graphs have taken that room, the moment can still differ.

**Test.** `p6_manual_batches_outgrow_the_exact_method_alike_however_they_are_cut_into_requests`.
