# A graph that had shrunk kept its room, and the auction

> Area: the matching. Status: fixed. Summary: The job that removed much could be the last one

**Who found it.** An outside test of the matching in release 0.4.0.

**How it showed.** After 85,000 capacities were set back to 1, a graph of 9,000 edges took 16 MiB in place of 4.7, and did not return to the exact method until something more was written.

**Cause.** A job reports the room of the cut that it publishes, and its removed records go later. If that cut reached its bound, no job followed. The leader's count then still found those records, too many for one exact cell.

**Fix.** From format 18, a job whose batch removed over a 64th of the graph asks for another. That is its whole cost.

**Test.** `a_graph_that_has_shrunk_gives_its_room_back_before_it_rests`.
