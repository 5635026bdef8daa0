# A forced recovery lost everything if the surviving log node had come by `replace` and started last

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** On real nodes: `replace` node 2 by 3, force a recovery without 0 and 1, and start those two seconds before 3. The cluster was healthy and had no edges,
and node 3 then threw its log away as outdated. With old logs on 0 or 1, all was lost that had been saved since.

**Found by.** A tester who wrote none of the engine.

**Cause.** A node waited only for the members that the longest log among the answers named. An empty or old log does not know of a node that has joined since.

**Fix.** Until the generation has begun, every log node of the configuration must answer, unless it was named as lost or is marked `unstarted`. The documents had always said so.

**Cost.** The new node of a `replace` that never started must be named as lost too, or the recovery waits for it. The nodes' messages name it.

**Test.** `a_survivor_that_came_by_a_replacement_is_waited_for` and `a_survivor_that_came_by_a_replacement_is_waited_for_by_one_whose_log_is_older` in `sim/tests/survivors`.
