# A 507 came while much still fitted, and an undrop found its room taken

> Area: moves, growth and room. Status: fixed.

**How it showed.** A tester of full clusters got 507 at 320,500 edges on five nodes of 32 MiB. After a restart the graph took up to 27% more. With three graphs, only half of the deleted edges fitted again.
A tester of the operator's tools dropped a graph in a full cluster. An idle neighbour spread within seconds, and the undrop got 507 for good.

**Cause.** Layouts were chosen by an estimate of their capacity, and placed by each node's own room. Admission also asks for the spare room, with all graphs where they are.
So a move could take the spare room, and have every insert refused. Empty graphs gave up their cells only if they had one on every worker. And nothing knew of dropped graphs.

**Fix.** Each move is tried out on its nodes by admission's own rule (`leader/growth/trials.rs`). It must leave the spare room, and a refused graph must be able to take inserts after it.
A move that is not needed must also leave room for the last eight dropped graphs. Small graphs go to as few cells as they need when a large one is nearly full.
The five nodes now take 376,500 edges before their first 507.

A restart still gave 4% more, and the undrop still failed in one run of two. [Those had another cause](room-depends-on-the-placement.md).

**Cost.** A graph may stay on fewer cells for the day that a dropped one is kept. Small graphs pause for a move when another fills the cluster.

**Test.** `sim/tests/graphs/moves/refusals.rs`, and the tests in `neighbours.rs`, which now also run with spare room.
