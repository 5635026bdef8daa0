# The late copy of a drop undid an undrop

**Found by** a tester of recorded runs.

**How it showed.** A proxy held back Python's `DELETE …?graph_id=`. The client repeated it elsewhere, the graph was brought back, and the held copy dropped it again.

**Cause.** A drop with an id showed no ticket, and an undrop keeps the id. Undrops, purges and quotas had no tickets either.

**Fix.** All four take a ticket, which the clients show and a gateway otherwise lends.

**Cost.** One more round trip when a client's ticket is void. Those of undrops, purges and quotas take format 16.

**Test.** `a_late_copy_of_a_drop_an_undrop_a_purge_or_a_quota_changes_nothing` in `sim/tests/graphs/dropped.rs`.
