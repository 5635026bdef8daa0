# A second restart during a replay stopped results for up to 36 s

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** Two workers without twins restarted 0.3 s apart. No result came for 7 to 36 s, on idle cores. A rolling restart did the same,
because `/healthz` was 200 as soon as a node had loaded its cells.

**Cause.** A replay posted no letters to a peer that it had heard further on, and what it had heard never fell. Once that peer had restarted too, it had
to ask for every round's letter, after 150 ms of patience each time.

**Fix.** A replay posts to the copies that have asked it for letters. A node is ready only once its cells have replayed what is published.
[The figures](../stalls.md).

**Test.** `a_cell_that_restarts_while_another_replays_delays_results_by_under_two_seconds` and `a_node_is_not_ready_while_its_cells_replay`.
