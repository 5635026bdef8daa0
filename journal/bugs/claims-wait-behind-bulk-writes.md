# Lists of claims and small writes waited behind another graph's bulk writes

> Area: the gateway and keys. Status: fixed.

**Found by** an outside test of the gateway.

**How it showed.** While 220 loaders flooded `compat`, a list of 200 claims and a write of 200 updates to another graph took 10 s. With 5,000 feeders of 290 updates each, a single claim took 3.5 s.

**Cause.** A write keeps its turn at the gateway while it waits for memory or in the leader's line. Turns went in the order of arrival, for all graphs and routes, and knew only whether a body was over 4 KiB.
Behind that, a list of over about 40 claims counted as large in the queue for memory.

**Fix.** Writes stand in lines, by their graph, by whether they are claims, and by each doubling of their size up to 64 KiB. A free turn goes to the line that has the fewest, and no line takes more than seven for each that is free.
The queue for memory has the same classes of size, and a list of claims may have all of its small part. Bodies from 64 KiB up share a line, because a bulk load's requests must stay in order.

In one run of each, the median list of claims took 0.18 s in place of 10.6, as a single claim does, and the write 0.01 s in place of 10.2.

**Cost.** One line gets seven eighths of the turns, so a single graph has 84 small writes under way at a gateway of 64 MiB, and not 96. Requests of different sizes can pass each other, as those on both sides of 4 KiB always could.
A gateway cannot count a body's updates before its turn. So a write shares the line of a flood to its own graph if their sizes are within a doubling.

**Tests.** `a_flood_of_writes_that_wait_holds_up_neither_claims_nor_another_graph`, and those of `server/turns.rs`.
