# The status gave a fullness of 1.00 without a warning

> Area: moves, growth and room. Status: fixed.

**How it showed.** The tester who recorded clients' requests saw it for 11 s, on a cluster at rest.

**Cause.** The figure counted the room that is kept for a replay, and the warning did not. That room comes back as soon as an insert wants it.

**Fix.** The figure leaves it out too, unless a node has given out more than it has.

**Cost.** None.

**Test.** `room_that_one_measure_freed_goes_to_another_only_after_a_checkpoint`.
