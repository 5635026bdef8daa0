# A backup with large hubs did not restore into an equal cluster

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** Three carriers with 300,000 loads each filled 78% of three nodes. A restore into three equal nodes with another seed ended in 507.

**Cause.** That seed's hash put two hubs into one cell. A full graph moved only to a grid with more memory, and there was none.

**Fix.** Before a restore gets 507, its graph may move to its own grid again: onto roomier nodes if there are any, or else to one of up to 48 other
hashes under which its fullest cell needs a tenth less ([now a hundredth](small-hubs-do-not-restore.md)). It must have taken updates since its last move, so this ends.

**Cost.** A restore that does not fit is told so later, by those counts. Other writers notice nothing.

**Test.** `a_restore_gets_another_hash_if_its_hubs_meet_in_an_equal_cluster` in `crates/sim/tests/moves/room.rs`.
