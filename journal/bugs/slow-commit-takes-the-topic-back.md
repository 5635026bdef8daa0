# A to-kafka whose commit timed out took the topic back from its successor

> Area: connectors and the chart. Status: fixed in part.

**How it showed.** A commit got no answer for over ten seconds, and a second connector started meanwhile. The first opened a new session,
and the second ended with an error. No record was wrong. The broker was the project's model. A tester found it, on real processes.

**Cause.** Any failed transaction led to a new session, which fences every other producer. Only the answer to a commit or an abort says who
was fenced first.

**Fix.** Both are repeated until they are answered, for up to 30 s less than `transaction.timeout.ms`.

**What is left.** After that timeout a broker fences the producer by itself, with the error of a takeover. To wait longer would have a long
outage end a lone connector, which is worse. So it then reads the topic from its own last commit, and ends if a summary has another process's header `run`. Otherwise it opens a new session.
That misses a successor that has written nothing yet, and Kafka has no way to open a session only if nobody else has. Nor does a fenced producer learn who fenced it:
if its own first `InitProducerId`, or a dead connector's, arrives late, it ends as if taken over.

**Cost.** The repeats are logged, but do not count in the metric `retries`. And `transaction.timeout.ms` must now be a plain number, although
the library takes `60000ms`. A tester found that the error did not name the setting, which it now does.

**Test.** `test_a_connector_whose_commit_is_slow_does_not_take_the_topic_back` in `python/tests/packaged/test_kafka_model.py`. `test_a_timeout_that_is_no_plain_number_is_named` comes after it.

**Other new sessions.** An outage of the cluster, or a new partition, took the topic back in the same way. Such a session now keeps the last one's producer, and so learns that it is fenced. That costs a few more questions to the brokers.
A failed transaction, or a topic that has lost records, still needs a new producer. So does a broker that understates its partitions' ends.
`test_a_connector_that_connects_anew_leaves_the_topic_to_one_that_has_yet_to_write` has both kinds, and the second is expected to fail. A connector that is fenced before its first commit could try again, but would then end a true successor.

A lease in the second topic would only narrow this, and was not built. Reading it and `InitProducerId` are two requests, and a successor can begin between them. Kafka makes neither depend on the other.
