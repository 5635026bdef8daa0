# Restoring a full cluster of many graphs took up to ten times as long

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** A tester of the fixes restored 24 graphs into three nodes without spare room in 94 s, where 0.2.0 took 23. With 72 graphs it had not ended after 300 s.

**Cause.** A request must fit at its worst, so a restore halves one that gets 507. The [search before a 507](room-depends-on-the-placement.md) made room for the whole request instead.
That took 4 s for each graph, and undid the placings that the later graphs needed.

**Fix.** Nothing is shifted for a restore's request of several updates while its graph is short of the room that is kept for it. Moves to other grids had that rule already.
The two restores now take 24 s and 31 s.

**Cost.** None.

**Test.** `no_cell_is_shifted_for_a_restores_request_whose_halves_fit`.
