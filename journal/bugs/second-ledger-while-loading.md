# A log node that caught up from another's state held the ledger three times

> Area: memory. Status: fixed.

**How it showed.** Three nodes of 24 MiB had 110,000 producers, 128 sources and a stream of manual batches. A follower was paused until the log had been cut past it.
Catching up took it from 20.1 to 23.7 MiB. With a larger ledger, or clients at its gateway, that passes the cap.

**Cause.** The follower put the leader's saved state together in memory, and decoded it before it dropped its own. A node whose log starts over after a disk error did
the same with its own cut. Both may be running cells meanwhile.

**Fix.** The pieces wait in a scratch file. The old state is dropped first, and the new one is decoded from the file a piece at a time. Nobody sees it until its checksum
has been checked again. After an error the node has the state of an empty disk, and starts over as after any other trouble with its disk.

**Cost.** A state that is taken in is written twice, and read from the page cache on the event loop.

**Test.** `a_node_that_starts_over_loads_its_cut_without_reading_it_whole` in the consensus's `group` tests, and `a_state_is_loaded_from_pieces_of_any_size_…` beside the code.
