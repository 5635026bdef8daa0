# From about 600 cells up, a restore never put a full cluster's graphs where they were

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** By reading. The graphs were placed in the ordinary way without a word, so a nearly full backup might not have fitted its equal.

**Cause.** A graph's definition could have 4 KiB, and its `placing` lists the nodes of every cell.

**Fix.** It may have 32 KiB, which is enough for the largest grid. A gateway reads only one so long at a time, to keep within its memory, and gives others 503.

**Cost.** None.

**Test.** `the_placing_of_a_graph_on_thousands_of_nodes_is_not_too_long_to_be_read` in `crates/sim/tests/moves/room.rs`.
