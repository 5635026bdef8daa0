# After a kill of to-kafka, consumers without read_committed had a carrier twice for good

> Area: connectors and the chart. Status: fixed.

**How it showed.** The connector was killed before a commit that had the pair (2, 40), and the matching moved on to (3, 40). Such a
consumer, which is Java's default, was left with both.

**Cause.** A new session read back only the committed records, so it never wrote the keys of the aborted result again.

**Fix.** It reads the topic back both ways, and writes every key on which the two differ.

**Cost.** The topic is read twice at each start. After a result was broken off, a consumer with `read_committed` may see a pair or a
withdrawal that it already has.

That repeat cannot be avoided. Take a consumer without `read_committed` that reads the aborted records and then pauses. Compaction removes
every aborted record, so what it reads afterwards is just what a consumer with `read_committed` reads. Corrections in a transaction that is
aborted would be gone, and it would keep the false pair for good. So they must be committed, and then both consumers get them.

**Test.** `test_nothing_stays_of_a_result_that_was_broken_off` in `python/tests/packaged/test_kafka_model.py`.

## After compaction

Once the aborted records are compacted away, their keys are nowhere. Two aborted results with different keys leave the same topic, and the same cluster once their loads have gone. So the keys must be stored before they are sent.

**Fix.** They go to a second topic first, outside the transaction (`kafka/doubts.rs`). A note names the last committed summary, and counts while that is the last. So a clean restart repeats no pair, and a commit needs no second write.
A note's own key is its run and a number that starts again at each commit. So no note replaces one that counts, even after several crashes in a row or from a fenced connector.
Notes are heeded only if the topic has a hole after that summary. At first they always were, and a connector that was fenced between its note and its records
made the next withdraw pairs that the topic never had. `test_the_topic_has_a_whole_matching_at_every_summary` caught that.

**Cost.** One more round trip before each result that changes a pair, and its keys once more. It was not timed on a real broker.

**Test.** `python/tests/packaged/test_kafka_doubts.py`.

## Without the second topic

An outside test found that one `CreateTopics` that timed out turned the safeguard off for a whole session. Any error had counted as a refusal. Now the session ends, and the next tries again.

A connector that lacked the rights used to warn and go on. It now ends before it writes a pair, unless `--committed-only` says that no consumer needs the topic. The table has why that was first decided against.
But the manual has asked for those rights since 0.4.0, and a false pair is worse than one step in an upgrade.

The manual also said that only a summary or a ranking can come twice. It names the repeated pair again.

The same goes if the brokers have no way to create a topic, or find the notes themselves invalid. There it had still warned and gone on. `test_it_writes_nothing_that_it_cannot_note_although_no_right_would_help` shows the stop.

| option | why not |
|---|---|
| A first transaction that sets each key to the value it has (built) | It doubles the records, and breaks the promise that a pair comes only once. A consumer with `read_committed` got withdrawals of pairs that it never had, and crashed at the first. |
| A second topic that is required (built) | It stopped every connector whose broker lets it create none. |
| Refusing such a set-up before anything is written | Release 0.3.0 documents one topic, so its connectors would stop at the upgrade. That includes all whose consumers have `read_committed`, and get no false pair. To refuse only a new topic would still break the scripts that make one. |
| Stopping only if aborted records have gone without notes | The consumer has its false pair by then, and a stop takes every later result from it too. |
| A source's position in the cluster | It takes the write token, which a writer of results is not given. It has 4,096 bytes, or about 100 UUIDs, and a result has any number of keys. |
| Commit them to the topic first, under a key of their own | Every consumer would meet a kind of record that it does not know. |
| The same in a header of the last summary | It doubles the transactions and the summaries. A large result does not fit, and the first has no summary before it. |
| Withdraw every unpaired vertex at each start | The vertex may have left the graph. |
