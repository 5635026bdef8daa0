# A trickle of deletes or releases gave inserts 429 without end

> Area: moves, growth and room. Status: fixed.

**How it showed.** A tester of full clusters sent one `delete` or `release` ten times a second. An insert without room then got 429 for as long as that went on.
The graph never moved, and a full cluster never said 507.

**Cause.** An insert was told to wait if the graph's last request had no inserts, and its cells had any work left. A trickle keeps both true. Only a 507 asks for a move.
The rule was too narrow as well: one small insert ended the wait in the middle of a great deletion, and a neighbour's deletes did not count.

**Fix.** The leader lets an insert wait only while the cells' need falls by a 256th within two seconds and four jobs (`leader/freeing.rs`). After that it gets the verdict of a cluster at rest.
Both are refusals, so this needs no entry, and works in format 15 too. From format 16, the deletes of any graph count until its cells come to rest.

Cells could instead have reported what they may still free. But a sweep of names finds that out only by doing it.

**Cost.** Beside a trickle of deletes, a 507 or a move comes about two seconds later than without one.

**Test.** `a_trickle_of_deletes_keeps_back_neither_a_move_nor_the_507` in the simulation, and `cluster-state/tests/cluster_state/freeing.rs`.
