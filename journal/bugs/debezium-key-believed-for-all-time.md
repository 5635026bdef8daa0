# One delete was taken for proof of the table's key for all time

> Area: connectors and the chart. Status: fixed in part. Summary: From-kafka took one delete for proof that the ends were the table's key before and after it

These came from a second reading of [the rows' record](debezium-rows-mistaken.md). Each left a wrong graph and a running connector, with a node, the model broker and records written by hand.

| the feed | what went wrong | now |
|---|---|---|
| A table loses its twins, and then gets a key of the ends. A new connector reads the topic | The survey applied the key to the earlier records, so a twin's delete took the edge | No key is believed after an old row that had more than the ends |
| The same, after a delete with zeros for the ends | The key excused it, and the edge stayed | It stops |
| The same, after an update that moved a row unseen | Likewise | It stops, if the topic is whole up to there |
| A table gives its key of the ends up, and gets twins | A twin's delete took the edge | It stops at a delete with more than the ends |
| A repeated update, or delete, of a row whose other columns are all null | It differed from the live row, and so passed for that proof | Only a delete that is known to be newer than its row is one |
| The changes begin with a delete that the snapshot already shows | It took the edge's other row | It stops |
| A new column, and a delete in the middle of an incremental snapshot | One listed row replaced all of its edge's older ones | It replaces one |

Two stops were needless. A `cost` was taken for a possible part of the primary key. And after `ADD COLUMN`, no old row fitted any of an edge's several rows.

600 random histories of six kinds of table then gave no wrong graph, on real processes. They had crashes of Debezium and of the connector, a new column, and incremental snapshots. 86 stopped, and each of those had a crash of Debezium, a new column or such a snapshot.

**Cost.** Debezium fills a column that was not logged with its default. So a sound table that gains such a column now needs `--trust-table`. Remembering the older columns would spare it,
but would miss a whole row in which those are null. Each delete is also parsed once more after the tracking has ended.

A third reading found four more, which now stop the feed:

- A twin that an incremental snapshot had yet to list was changed, and taken for the listed row.
- The changes began with an update of a twin that the snapshot no longer had.
- Two equal rows were taken for repeats after a column's type had changed.
- An end that was not logged came as its default, so the delete named another edge. This is noticed only if that edge has no row, the key has only ends, and the delete cannot be a repeat.

Of 300 random histories, 69 now stop, up from 47, and none gives a wrong graph. The added stops are all of sound tables whose key is the ends, with a default that is not blank and an incremental snapshot.

An equal twin's delete that the snapshot already shows, and equal twins of one bulk insert whose column changes its type, have the records of a sound table. The first stops the feed all the same. Stopping at the second would also stop an ordinary table after a repeat.

**Inference is the wrong root.** Three readings in a row found ten, eight and seven wrong graphs. The sure way is to read the table's catalogue, and to refuse a feed that gives no address for it.
That would stop every feed of release 0.1.0 until it is given one, and was not built.

**What is left** is in [the known issues](../../docs/known-issues.md#debezium). A row that visits another's edge unseen, before the table gets its key, has the records of a sound table.
Two others follow the loss of the key: a blank twin's delete, and an unseen move. No sound table has their second insert of a live edge, or their update of a missing one.
But only the tracking could see those, and it has ended by then so that a feed can outlast its topic's retention.

**Test.** `inward/rows/tests.rs`, and `test_a_key_that_the_table_gets_later_excuses_no_earlier_move`.
