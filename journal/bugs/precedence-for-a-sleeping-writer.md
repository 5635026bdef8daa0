# Under overload, room was kept for writers that were asleep

**How it showed.** Three nodes of 64 MiB were sent ten times what they could take, and saved a fifth of what they do with four writers.

**Cause.** A request that had waited 2 s got precedence as it was refused. Its writer then slept for a second, or never came back, and all others were kept out meanwhile. Under overload every request has waited that long.

**Fix.** A request that the leader can hold gets precedence as its hold begins, and so uses the room after the next job.

**Left.** Requests to a graph that skips batches are not held, and get it as before.

**Test.** `a_crowd_that_waits_for_room_gets_as_much_saved_as_one_writer`.
