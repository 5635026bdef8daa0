# After an `add` whose new node never started, a cluster of one did not come up again

> Area: moves, growth and room. Status: fixed in part.

**How it showed.** `add` listed a second node, which could not start. After the next restart the first node took no writes.

**Cause.** A node whose disk says that it is alone waits for every log node that its file lists, since the disk may be an old copy from
before they joined. Nothing told a node that may have joined from one that cannot have.

**Fix.** `add` lists such a node as `unstarted`. It waits for the node to answer, takes the mark out of the file, and only then tells the log.
So a marked node has no vote, and the first node does without it. Its file may be out of date, so it still asks for five
seconds, never excuses a node that has answered, and excuses none if its own disk is empty. That was [not enough](first-node-with-an-old-file.md)
for a file that is copied around, so only `add --dir` sets the mark.

**Cost.** One more field in the configuration. Such a restart takes five seconds longer.

**Test.** `a_node_that_was_to_join_a_lone_one_and_never_started_does_not_hold_up_a_restart` in the simulation. `a_first_node_that_has_lost_its_disk_waits_…` guards the other side.
