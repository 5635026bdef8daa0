# from-kafka applied a damaged record

> Area: connectors and the chart. Status: fixed.

**Found by** a tester of the connectors.

**How it showed.** A batch with one flipped bit deleted another edge.

**Cause.** librdkafka checks no checksum unless it is told to.

**Fix.** `check.crcs` is on, unless the operator turns it off. Passing a checksum of 0 was considered, since some models of a broker write that. But so does a disk that zeroes a sector, and the batch would then seem empty.

**Test.** `test_a_damaged_record_is_not_applied`.

**Cost.** A checksum of each batch.
