# A node of 256 MiB passed its cap after many capacities had been set back to 1

> Area: memory. Status: fixed.

**How it showed.** One node was filled with capacities. Three quarters of them were set back, and edges took their room. It peaked at 257 MiB, and at 200 after a restart.

**Cause.** Each cell kept its fleets in a tree of small blocks. Those that were freed left holes smaller than a page, which stayed resident, and
which the pages of the new edges did not fit.

**Fix.** Fleets lie side by side in pages, where the last fills a hole, and are found by a hash index.

**Cost.** None. They are charged as before.

**Test.** `fleets_are_kept_in_few_large_blocks` in the matching's `room.rs`.
