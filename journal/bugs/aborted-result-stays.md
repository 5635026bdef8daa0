# After a kill of to-kafka, consumers without read_committed had a carrier twice for good

**How it showed.** The connector was killed before a commit that had the pair (2, 40), and the matching moved on to (3, 40). Such a
consumer, which is Java's default, was left with both.

**Cause.** A new session read back only the committed records, so it never wrote the keys of the aborted result again.

**Fix.** It reads the topic back both ways, and writes every key on which the two differ.

**Cost.** The topic is read twice at each start. After a result was broken off, a consumer with `read_committed` may see a pair or a
withdrawal that it already has. Aborted records that are compacted away before the next session cannot be made good.

That repeat cannot be avoided. Take a consumer without `read_committed` that reads the aborted records and then pauses. Compaction removes
every aborted record, so what it reads afterwards is just what a consumer with `read_committed` reads. Corrections in a transaction that is
aborted would be gone, and it would keep the false pair for good. So they must be committed, and then both consumers get them.

**Test.** `test_nothing_stays_of_a_result_that_was_broken_off` in `python/tests/packaged/test_kafka_model.py`.

**What is left.** Once the aborted records are compacted away, their keys are nowhere. `test_an_aborted_pair_is_withdrawn_although_it_has_been_compacted_away`
is expected to fail.

No fix can come afterwards. Two aborted results with different keys leave the same topic, and the same cluster once their loads have gone. So the keys must be stored before they are sent.
The connector has no disk and only the read token, which leaves the topic's committed records, and every consumer gets those.

That was built in its least visible form. A first transaction set each key that was about to change to the value it had, and a new session wrote again all keys that followed the last summary.
It doubles the records and the transactions, and breaks the promise that a pair comes only once. A consumer with `read_committed` got withdrawals of pairs that it never had, and the one in
`test_the_topic_has_a_whole_matching_at_every_summary` crashed at the first. So it was dropped: it harms all sound consumers, for the sake of one that a setting mends. These were not built:

| option | why not |
|---|---|
| Save the keys in the cluster first | The connector has only the read token. |
| Commit them to the topic first, under a key of their own | Every consumer would meet a kind of record that it does not know. |
| The same in a header of the last summary | It doubles the transactions. A large result does not fit, and the first has no summary before it. |
| Write them to a second topic | It needs rights that no present connector has, and a further round trip before each result. |
| Withdraw every unpaired vertex at each start | The vertex may have left the graph. |
