# A position in a topic said too little

> Area: connectors and the chart. Status: fixed.

**Found by** a tester of the connectors.

**How it showed.** After a broker had lost its last records, the connector skipped those that took their offsets. And it went on after a restart with `--src` and `--dst` swapped.

**Cause.** A position had one witness for the whole topic, which lagged the offsets, and nothing of the flags.

**Fix.** It has a version, a hash of the mapping, and 14 bits of a checksum of each partition's last record. Those are checked at each session, and after a lost connection.
A position of 0.2.0 takes the flags of the next start.

**Test.** `python/tests/packaged/test_kafka_positions.py`, which also has positions that 0.2.0 wrote.

**Cost.** One fetch from each partition at a start. With 250 partitions, offsets may have 10 digits, where it was 13.
