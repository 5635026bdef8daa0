# After a restore that was given up, an empty cluster said that it was full

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** In the simulation: all room was promised to the graphs of a restore that never sent an edge. Inserts into another graph got 507 for ever, and so did new graphs.

**Cause.** Promises end with the first write of another client, but only with one that is accepted, and they kept it from being accepted.

**Fix.** A request that would end the promises is judged without them. Creating a graph without a placing is such a request too.

**Cost.** None. A client that writes during a restore could already make it fail for want of room.

**Test.** `a_placing_that_promises_all_room_keeps_out_no_insert_and_no_new_graph` in `crates/sim/tests/moves/room.rs`.
