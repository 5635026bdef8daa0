# One delete was taken for proof of the table's key for all time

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

**What is left.** The records of two histories are those of a sound table: rows that swap their edges unseen before the table gets its key, and the delete of a twin that is all nulls after it has lost it.

**Test.** `inward/rows/tests.rs`, and `test_a_key_that_the_table_gets_later_excuses_no_earlier_move`.
