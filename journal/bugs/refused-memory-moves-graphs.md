# An `up --memory` that failed left graphs on other layouts

> Area: moves, growth and room. Status: fixed.

**How it showed.** Six nodes with 600,000 edges were to get 40 MiB. The command made five moves and then failed, although the contract says that it then changes nothing.

**Cause.** Moves began as soon as the sum of all needs would fit, and nobody asked whether the cells could be placed.

**Fix.** The leader counts every graph's options, tries out all moves on a copy of the ledger, and makes the first only if the nodes fit after the last.

It still failed after its moves in one run of eight. The nodes had not yet given back the room of the last move, so the leader planned one more, and refused once there was none left to plan. That room now counts as free in the trial.

**Cost.** Each graph is counted for each smaller grid until one is too small, before anything moves.

**Test.** `a_lowering_of_memory_that_is_refused_moves_no_graph` in the simulation, and `room_that_is_about_to_come_back_calls_for_no_move_to_fit_less_memory` in the cluster state.
