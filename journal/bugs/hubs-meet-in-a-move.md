# Nodes passed their memory cap when a graph with hubs moved to another grid

> Area: moves, growth and room. Status: fixed.

**How it showed.** A full cluster with two or three hubs was given more nodes or memory. The graph moved, hubs that had been apart met in one
column or one cell, and nodes peaked up to a fifth over their cap. So did a graph of degrees, the measure that authors are told to copy.

**Cause.** The new cells' need was guessed, by scaling the old cells' bytes by the two grids. But a new layout has another hash.

**Fix.** The guess is gone. The leader asks the present cells to count what each new cell would get, and only a counted layout can be
placed. Edges that the count may lack, because they are on their way or the open batch has deleted them, are charged to every new cell.
If the graph does not fit, other hashes and grids are tried, and then it stays. A measure that says nothing is counted by its own
reservations. Betweenness, whose jobs are long, may go without a count if a fresh secret hash bounds every cell's share.

**Cost.** A new call, `CountFor`. Each count holds up a graph's jobs for a pass over a cell's edges, and there are up to twelve for a
layout. Under a heavy load the updates on their way can put a move off until the graph is full. A graph that must move
gives all updates but claims 429 until its cells have caught up: without that, a drain never ended under 100,000 updates a second at 150 ms.
A full graph may also end with less room. The guess was high, and so made it keep its old, smaller working memory. The count finds that it can afford the new grid's.
Three full nodes of 32 MiB that grow to six hold 435,000 to 440,000 sparse edges at 95db7b2d, and held 485,000 to 490,000 at c43bc34.
If the graph moves while it is small, both hold 420,000.

**Test.** `crates/sim/tests/moves/room.rs`: `hubs_of_degrees_never_meet_in_a_cell_that_cannot_hold_them` and the three after it.
`a_moved_graph_fits_its_forecast_and_nearly_fills_it` holds the matching's count against the allocator, and
`a_drain_ends_although_more_updates_are_always_on_their_way_than_the_new_cells_could_hold` shows the hold.
