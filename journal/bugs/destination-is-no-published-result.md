# A table or a topic held what was never published

> Area: connectors and the chart. Status: fixed.

**Found by** a tester of the connectors.

**How it showed.** The pair (`007`, `01067`) was written as numbers, after its graph had been made again. A label stayed old when a standby spelt the table otherwise. An edited row stayed. Scores differed in their last digit.
A partition that lost records stayed a mix of two results. A deleted topic came back uncompacted. A large top was never written.

**Cause.** The definition was read once. The label went by the flag. Rows were only counted. `serde_json` rounded. Only the first partition was watched.
librdkafka lets a producer create topics, and limits a record to 1 MB.

**Fix.** Each write checks the graph's kind of ids, and updates the table's other labels. The count is a checksum. Floats are read exactly. Each partition's start and end are compared with what was written.
No client creates a topic by accident. A record may have 16 MiB, and one that the brokers refuse ends the connector.

**Test.** `python/tests/packaged/test_destinations.py` and `a_score_is_read_with_every_digit`.

**Cost.** One more small request to the cluster for each result, and two to the brokers for each partition every second.
