# A gateway's memory grew with every graph that had ever been busy

> Area: memory. Status: fixed.

**How it showed.** By reading, and then in the test. The log caps the readable results of all graphs together. But a gateway kept 48 KiB for each graph that had once been
written to for a minute, or 192 KiB with a `batch_pause_ms` of 20. For 256 graphs that is 12 or 48 MiB, and no budget had it.

**Cause.** Its list of a graph's results never gave capacity back. The ledger's did, but only at four times what it held.

**Fix.** Both keep at most a quarter more than they hold.

**Cost.** A list is copied each time that it has grown or shrunk by an eighth.

**Test.** `a_graph_that_goes_quiet_keeps_no_room_for_its_busy_minute` in `node/gateway/src/read/catalog.rs`.
