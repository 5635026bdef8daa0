# Giving a full cluster more memory made its nodes panic at every start

> Area: moves, growth and room. Status: fixed.

**How it showed.** A graph of over 2^24 carriers filled three nodes. One node was given 1 GiB, as the 507 advises. The graph moved into one
cell there, which ran out of slots. Its node panicked, again after each restart, and nothing more was published.

**Cause.** Only the price of a record keeps a cell within its slots, and that price follows from the layout. A move carried the need over
in the old layout's bytes, at less than half the new price.

**Fix.** The present cells count the records that each new cell would get, and the new layout prices them. A layout is refused if a cell
would need more than it was made for, by the leader and again by the ledger, which adds the updates that have overtaken the entry.

**Cost.** That of [counting](hubs-meet-in-a-move.md). Such a graph stays on its grid.

**Test.** `a_forecast_for_a_cell_of_gigabytes_passes_its_room_before_its_slots_run_out` in `crates/measures/matching/tests/room.rs`, and
`a_cell_never_gets_more_than_its_layout_was_made_for_whatever_room_its_node_has` in the ledger's tests.
