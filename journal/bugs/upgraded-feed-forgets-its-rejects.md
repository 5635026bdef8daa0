# After an upgrade, from-postgres left the edges of mended rows out

> Area: connectors and the chart. Status: fixed.

**Found by** an outside test of [the comparison after a restart](restart-applies-rows-again.md), before that was released.

**How it showed.** Release 0.4.0 rejected two rows for their weights. After an upgrade the server was restored, and the rows were mended before the slot was made again. The graph never got their edges, and nothing said so.

**Cause.** The comparison takes a missing edge for deleted by a client, unless the position says that a row was rejected. An older position says nothing, which was read as no.

**Fix.** That comparison is gone, and a restored server's table is copied.

**Cost.** None.

**Test.** `test_a_rejected_row_gets_its_edge_if_no_slot_sees_it_mended` in `python/tests/packaged/test_postgres_copies.py`.
