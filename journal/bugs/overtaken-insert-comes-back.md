# After a restart on a full cluster, from-kafka brought back an edge that it had deleted

> Area: connectors and the chart. Status: fixed.

**How it showed.** A delete had [overtaken](full-cluster-blocks-deletes.md) the refused insert of its edge, and the connector was killed. The next one
applied that insert. Until it came to the delete again, a load whose claim had ended could be booked a second time.

**Cause.** Only a position in Postgres noted that deletes had overtaken.

**Fix.** One in Kafka does too. It has no room to say how far, so the next session reads to where the topic ends at its start before it saves anything.

**Cost.** A field in the position. That session holds up to two million updates, and lets their deletes go first even if the cluster has room by then.

**Test.** `test_a_restart_brings_back_no_edge_whose_delete_has_overtaken` in `python/tests/packaged/test_kafka_model.py`.
