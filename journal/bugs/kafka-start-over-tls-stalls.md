# A feed from Kafka over TLS once read nothing after its start

> Area: connectors and the chart. Status: open.

`test_tls_and_sasl` failed once, on a busy machine. The connector said that it was feeding, and saved nothing in 120 s, although its topic had a record.
Just before, librdkafka had reported `tls ext invalid servername` for the group's coordinator, which the connector [never needs](harmless-kafka-errors.md).

We take it for a race in which that connection has no host yet, and do not know why the reading stopped. The same program then passed 36 runs of 36. Nothing was changed, in the connector or in the test.
