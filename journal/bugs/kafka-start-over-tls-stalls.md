# A feed from Kafka over TLS once read nothing after its start

> Area: connectors and the chart. Status: fixed in part.

`test_tls_and_sasl` failed once, on a busy machine. The connector said that it was feeding, and saved nothing in 120 s, although its topic had a record.
Just before, librdkafka had reported `tls ext invalid servername` for the group's coordinator, which the connector [never needs](harmless-kafka-errors.md).

We take it for a race in which that connection has no host yet, and do not know why the reading stopped. The same program then passed 36 runs of 36.

## What was done about it

An outside test met that message in 370 of 4,881 starts with added delays, and none of those stalled. It comes when a consumer is closed while its coordinator's connection is being made, and is no clue.

By the code, three things could leave a record unread without a word. Each is now seen, and the first is mended:

| what | now |
|---|---|
| The library fetches nothing, and reports nothing | A consumer that is handed nothing for 20 s while the topic has more is replaced, with a warning. The wait doubles each time. |
| Requests for metadata fail, and each session ends at once | That is logged. |
| The process has crashed | The test says so, with the signal. |

Which of them it was is not known. `test_a_consumer_that_is_handed_nothing_is_replaced` in `python/tests/packaged/test_kafka_troubles.py` has the first.
