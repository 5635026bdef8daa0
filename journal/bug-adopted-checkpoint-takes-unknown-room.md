# Right after a forced recovery, a full cluster took inserts for which it had no room

**How it showed.** In the ledger alone. A graph adopted a checkpoint that took three quarters of the room, and was given as much again before its first result.

**Cause.** Room is given out by what the cells last reported, and the log had never heard of that checkpoint.

**Fix.** The graph's inserts wait for that result, unless only a client's close can bring it.

**Still open.** Other graphs can take the room meanwhile. Having them wait too would let one checkpoint that cannot be loaded stop them all.
And a graph keeps the nodes that the old log gave it, whether or not it still fits there.

**Cost.** Such a graph answers inserts with 429 until its checkpoint is loaded.

**Test.** `a_graph_gets_no_room_that_its_adopted_checkpoint_has_taken` in `ledger/tests/ledger/adoption.rs`. `nor_does_another` is expected to fail.
