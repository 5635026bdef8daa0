# Chosen names fill one row (open)

> Area: the matching. Status: open. Summary: Chosen names fill one row

**Found by.** The design notes on text ids, and a tester of moves.

**How it shows.** Names that share the low 32 bits of their FNV-1a lie in one row or column under every seed. Their graph gets 507 when that is full. Nothing acknowledged is lost, and the caps on memory hold.

**Cause.** A name's id is its FNV-1a, and the seeded hash that places it sees only that id.

**Options.** The first two were worked out from the code. The third was built.

| option | why not |
|---|---|
| Place by all 64 bits | Full collisions are easy to chain, and the test uses those |
| Move the graph under another seed | The seed is applied after the collision |
| Give a name a keyed hash as its id | It would mend this. But the log's records leave out an id that is its text's FNV-1a, and checkpoints, views and backups rely on it too. Every name would be an alias, so each job would take more exchanges and a pass over all edges for its digests. Stored graphs would need a move that renumbers them |

**The attempt** (`85443ede`, with `TRY=keyed`) gave each name a keyed hash as its id, in the namer and the cells. The key was a constant, and readers, backups and the move of stored graphs were left out.
The test below then passed, and so did the one of pairs, claims and digests. But it slowed every graph with text ids, whatever its names:

| 100 inserts among 500,000 edges, on 3×3 cells in one busy process | FNV-1a | keyed |
|---|--:|--:|
| exchanges | 2 | 4 |
| the fastest of 21 jobs | 30 ms | 438 ms |
| their median | 33 ms | 737 ms |

That pass grows with the graph, so the attempt was taken back. Digests that follow each change would spare it. Each method would then have to work with two ids for a vertex, which was not tried.

**Fix.** None.

**Cost.** None.

**Test.** `chosen_names_are_spread_over_the_grid` (`node/node/tests/text_ids.rs`) is expected to fail.
