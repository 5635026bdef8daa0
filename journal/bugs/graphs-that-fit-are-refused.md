# `up --memory` and `drain` refused graphs that fit, and a fourth node gave a full cluster no room

> Area: moves, growth and room. Status: fixed.

**How it showed.** 250,000 edges on nodes of 4 GiB could not be lowered to 64 MiB, of which they take 43%. Four nodes could not be drained
to three with three quarters of what three take. A full cluster of three took nothing more once it had a fourth node.

**Cause.** The guess of a new layout's need, here too high: it kept the old price of a record, and scaled by the worse side of the grid.

**Fix.** The cells [count](hubs-meet-in-a-move.md). For the shapes in the tests the count is exact, or under a tenth too high.

**Cost.** That of counting.

**Test.** In `crates/sim/tests/moves/room.rs`: `memory_can_be_lowered_from_gigabytes_although_records_cost_far_more_there`,
`four_nodes_can_be_drained_to_three_with_nine_tenths_of_what_three_take` and `a_full_cluster_of_three_gains_room_from_a_fourth_node`.
