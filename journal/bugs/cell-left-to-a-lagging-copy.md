# Results stopped for 3 s when a cell went back to a restarted node that was slow

> Area: the log, disks and recovery. Status: fixed.

**Found by.** A search for the gaps of 2.6 to 2.9 s in the checker's `upgrade` story. [stalls.md](../stalls.md#gaps-of-28-s-in-the-upgrade-story) has the wrong guesses.

**How it showed.** In the simulation, a node of three came back from a planned stop with slow steps. An update then waited 2.7 to 3.2 s, although that node's jobs took only 0.4 s.

**Cause.** The leader gave the node its cell back, and dropped the stand-in once the new copy had "caught up". That meant that it had what was published 1.5 s before its heartbeat.
A copy that cannot keep up passes that test after each checkpoint, as it starts again from there. Results then waited while the slow node did all the jobs that the fast one had done since.
The same rule dropped the copy of a node that had paused for 0.75 s, for a stand-in that had only just loaded. On real nodes that made a gap of 1.9 s.
A new relay counted as caught up at once. A gap of 4.8 s began when a stopping node lost its relays to a starved one, which had 245 batches to read again.

**Fix.** A spare copy of a matching's cell stays until another is as far as it, or within 0.3 s of what is published, as for a planned stop. Its node keeps the graph's relays as long.
That does not hold back a drain, a move for the sake of room, or the loss of a node that is degraded, quarantined or long silent.
No heartbeat says how far a relay has got, so one that moves without a cell still does so at once.

**Cost.** Under steady load, a node that stays too slow keeps a second copy of its cell running. That takes CPU and memory until the load pauses or the node is quarantined.

**Test.** `a_node_that_comes_back_slow_gets_its_cell_only_once_results_need_not_wait_for_it` and `a_node_that_is_stopping_keeps_its_relays_while_its_cell_is_replayed`, in the simulation.
