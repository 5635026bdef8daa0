# From-kafka lost a tombstone without a word if its key had text around the ids

> Area: connectors and the chart. Status: fixed.

**Found by** a tester of the clients and connectors.

**How it showed.** With text ids and keys such as `Struct{src=steel,dst=Acme}`, the tombstone deleted an edge that did not exist. The real one stayed, and a claim on it was granted.

**Cause.** A plain key is read as CSV, and any text is a text id. Only keys with `dst` first [had been thought of](tombstone-deletes-the-reverse-edge.md).

**Fix.** Each key of a record with a value is also read as a tombstone's would be (`kafka/key_meanings.rs`). If that gives an edge which the record lacks, later tombstones with that kind of key, plain or JSON, are bad records.
The position keeps the verdict. If there is none yet, as after an upgrade, the 10,000 records before the tombstone are read again. If those say nothing either, the log says how the key was read.
This replaces the rule about `dst` first, and `--trust-keys` does not turn it off.

**Cost.** Each key is parsed once more, which was not timed. One misleading key spoils all later tombstones of its kind. Only `--rejects` gets past them.

**Test.** `python/tests/packaged/test_kafka_tombstones.py`.
