# Deletes in a manual batch gave no room back if their graph moved before its close

> Area: moves, growth and room. Status: fixed.

**How it showed.** By reading, and then in the ledger alone: a graph that needed 1 MiB got 507 as if it needed 20, until its next delete.

**Cause.** What a weighing finds is kept as a floor, unless the open batch has deletes. A new layout took over that batch, but not the note that it has some.

**Fix.** It takes that over too.

**Cost.** None.

**Test.** `deletes_that_a_new_layout_has_inherited_give_their_room_back` in `log/cluster-state/tests/cluster_state/migration.rs`.
