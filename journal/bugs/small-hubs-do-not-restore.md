# A full cluster's backup did not fit its equal if small hubs met under the new hash

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** In the simulation, three hubs of 2,000 edges in a cluster with 2% to spare got 507 with another seed. One restore on real
nodes, of a graph with three hubs, had failed in that way.

**Cause.** A restore got another hash only if that made the fullest cell a tenth smaller. Most of a small cell is working memory, so parting
the hubs gained less than that, and still more than there was to spare.

**Fix.** A hundredth is enough.

**Cost.** A restore that does not fit may move a graph a few more times before it is told so.

**Test.** `a_restore_gets_another_hash_even_if_its_hubs_are_so_small_that_it_gains_little` in `crates/sim/tests/moves/room.rs`.
