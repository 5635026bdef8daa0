# Requests for old messages swamped a slow node for good

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** In the simulation, 21 copies of a grid of blocks replayed at once, and a single node had the messages of four cells. The job never ended.

**Cause.** A node reads for one request at a time, and lets 256 wait. At some 15 ms each, every answer came after its asker had given up at 3 s. The askers kept asking, so the queue stayed full. Cells that are all peers of each other ask often enough for that.

**Fix.** A request that has waited a second for its turn gets nothing. So whatever is read is also taken.

**Test.** `cells_that_are_all_peers_catch_up_although_their_requests_swamp_a_node`.
