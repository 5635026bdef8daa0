# In a full cluster, an expiry from Kafka took later offers along, and made no room

> Area: connectors and the chart. Status: fixed.

**Found by** a developer, and a tester of the connectors.

**How it showed.** An offer that was written after its load's expiry was lost, if both had waited for room. A feed stayed stuck although its source had let edges expire.

**Cause.** The backlog did not know [where a batch must end](past-deadline-eats-inserts.md). And only deletes and clears overtook.

**Fix.** The backlog keeps those places. A vertex's last expiry overtakes as a clear once it has run out, and keeps its place too. A new process also ends the batch that its predecessor wrote to.

**Test.** `python/tests/packaged/test_kafka_expiries.py`, and `an_expiry_makes_room_once_it_has_run_out_…`.

**Cost.** Eight bytes for each waiting update. Whether an expiry has run out is judged by the connector's clock.

Manual batches were [mended later](manual-batch-clears-a-later-offer.md).

A tester saw that a waiting expiry's duration counts from its reading, where the manual said only from its saving. That is kept. It is never before the time that the source meant,
and is about when a cluster with room would have cleared the vertex. Counted from its saving, it could never make the room that it waits for.
