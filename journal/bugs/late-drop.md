# A drop that had returned later destroyed the next graph of that name

> Area: requests and claims. Status: fixed.

**How it showed.** `roundhouse drop` gave up on a paused gateway, and succeeded through another. The graph was made again, loaded and
booked. Then the gateway woke, read the old request from its socket, and dropped the new graph. Python's `drop_graph` and `restore` could do
the same.

**Cause.** A graph was known only by its name. The clients relied on a timeout, but a paused gateway has not begun to work.

**Fix.** Every graph has an id that no namesake ever has. The clients read it from the log first, and the ledger drops only the graph that
has it. A write can name the id too, and a drop can depend on the graph not having been written to.

**Cost.** A client's drop takes one more request. The ledger's format and the nodes' protocol changed.

**Test.** `late::a_late_drop_spares_the_next_graph_of_that_name` among the contract's tests, and
`test_every_attempt_of_a_drop_names_the_graph_that_it_found` in Python.
