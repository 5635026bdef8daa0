# The late copy of a drop undid an undrop

> Area: requests and claims. Status: fixed.

**Found by** a tester of recorded runs.

**How it showed.** A proxy held back Python's `DELETE …?graph_id=`. The client repeated it elsewhere, the graph was brought back, and the held copy dropped it again.

**Cause.** A drop with an id showed no ticket, and an undrop keeps the id. Undrops, purges and quotas had no tickets either.

**Fix.** All four take a ticket, which the clients show and a gateway otherwise lends.

**The second fix.** That left out programs that send a `graph_id` and no ticket, to which the manual had promised the same. After such a drop, an undrop now gives the graph a new id, and a drop or a purge must have the newest.
Writes and undrops take any that the graph has had, so a load goes on.

A new id at every undrop would break a tester's recorder, which reads the id once, and then drops and undrops by it in turn. Its second drop is, byte for byte, a late copy of its first.
So an undrop that names the id and shows no ticket keeps it. The commands and both clients show one.

**Cost.** Such a program must otherwise read the id again before it drops the graph a second time. One more round trip when a client's ticket is void. Those of undrops, purges and quotas take format 16.

**Test.** `a_late_drop_or_purge_that_has_only_an_id_…`, `a_program_that_brings_a_graph_back_by_its_id_…` and `a_late_copy_of_a_drop_an_undrop_a_purge_or_a_quota_changes_nothing` in `sim/tests/graphs/dropped.rs`.
