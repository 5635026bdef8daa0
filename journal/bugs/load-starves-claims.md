# A load that outruns the cells keeps all claims out

> Area: requests and claims. Status: fixed.

**How it showed.** Beside one `load` on nodes of 1 GiB, no claim was answered in 90 s, and the status was healthy. On small nodes the memory slowed the load first.

**Cause.** A claim needs a free place among a graph's four jobs. A full batch took each place as soon as it was free.

**Fix.** The last place is kept for claims, and [a batch takes only what the cells can do in a moment](../intake.md).

**Cost.** While a graph has claims, a load can be a third slower.

**Test.** `claims_and_small_writes_go_before_a_load_that_outruns_the_cells_and_results_stay_fresh`, in the simulation.
