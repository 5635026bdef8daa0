# On a slow network, a graph of one cell never caught up after a restart

> Area: moves, growth and room. Status: fixed.

**How it showed.** At 150 ms a round, a graph of one cell took 45,000 updates a second with ease. After a restart its updates waited for
over 30 s, and writers got 429, for as long as that load lasted. The cores were idle. The outside checker's `chaos` on three nodes with twins found it, with seed 8106.

**Cause.** A replay fetches its pages with one call after another. A lone cell asked for only 128 KiB in each, as a node may have a
hundred of them. That is 29,000 updates a second at that round trip.

**Fix.** On each node, one lone cell at a time that is still behind fetches 1 MiB, as the cells of larger graphs do.

**Cost.** Up to 1 MiB more on a node, during a replay. One cell still gains on its writers only while they send less than that in a round trip.

**Test.** `a_lone_cell_catches_up_under_a_steady_load_on_a_slow_network` in `testing/sim/tests/stories.rs`. Its last update waited 8.9 s before, and under one now.
