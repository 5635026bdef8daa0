# A node with an empty disk fetched all its checkpoints at once, in memory that no budget had

> Area: memory. Status: fixed.

**How it showed.** By reading, and then in a test: 50 checkpoints had 400 pieces of up to 120 KiB on their way together.

**Cause.** Each cell fetched its own, with a cap for each and none for the node.

**Fix.** A node fetches six checkpoints at a time, of which two may have more than one piece.

**Cost.** A node with hundreds of graphs takes a round trip for every six of them to return.

**Test.** `a_node_that_wants_many_checkpoints_at_once_has_few_pieces_on_their_way`, in `node/worker/src/checkpoints/fetch.rs`.
