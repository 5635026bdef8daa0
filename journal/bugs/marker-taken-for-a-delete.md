# From-kafka stopped for good at a transaction's marker, after a long absence

> Area: connectors and the chart. Status: fixed.

**How it showed.** Against a model of a broker. The connector had been away from a compacted topic for longer than `delete.retention.ms`. Nothing was lost, but the topic had transactions.

**Cause.** Every gap in the offsets counted as a delete that had expired, since the client library hides markers and aborted records.

**Fix.** The library does move its position past a marker, and a broker sends one batch however few bytes are asked for. So a second consumer walks the gap batch by batch, with
`read_uncommitted`. Only an offset that it does not meet stops the connector. A broker that sends more than it is asked for gets the old stop, and never a wrong graph.

**Cost.** Until it has caught up, such a connector takes a few round trips for each transaction.

**Test.** `test_the_gaps_of_transactions_are_no_expired_deletes` in `python/tests/packaged/test_kafka_model.py`.
