# What the connectors check, in detail

[The manual](../docs/connectors.md) says how to set a connector up, and when it stops. This has how each of them tells, and what that costs. [connectors](connectors.md), [kafka-keys](kafka-keys.md) and [debezium](debezium.md) have the reasons.

## A full cluster

If the cluster stays full for ten seconds, the connector reads up to two million updates ahead, and lets those transactions or records go
first that only delete or clear, or whose expiries have run out. So deleting from the source makes room. One that also inserts waits its turn, unless later deletes undo its inserts.
Meanwhile the graph may be in a state that the source never had. A request that is refused is sent in parts, each of whole transactions or records.

## What makes `from-postgres` read the table again

When it cannot tell whether it has missed a change, the connector *audits* the table: it reads all rows, and compares them with its checksum. Changes may wait meanwhile.
A table with weights may also be copied again, which keeps the claims. That happens:

- after a restart of the server, if the slot is past the table's last commit;
- for a partitioned table or a partition, at each connection, and whenever the partitions change;
- if an end is no number, text or UUID: when any enum is altered, or a setting that shapes a value's text;
- when an end or the weight is altered in its type, or together with another column;
- when a partition, or a table that no publication names, gets a new file, as by `VACUUM FULL` or `CLUSTER`.

Such upkeep [holds the connector up](bugs/altered-table-starves-the-feed.md) if it comes more often than the table can be read.

## How `from-kafka` notices lost records

- A topic that was deleted and made again stops the connector for good. It tells by a record that it has read, which it fetches again
  at each start, every second, and before it saves further records. So does a partition that has lost its last records, which it checks at each start and after each outage.
- Once a graph has had updates, a start with another `--format` or other fields is refused. `--columns` may grow at its end, unless that gives the graph its ops, weights or costs.
- A batch of records whose checksum is wrong is not applied. For a broker that writes no checksums, [set](../docs/connectors.md#tls-and-sasl) `check.crcs=false`.
- A compacted topic forgets a delete after `delete.retention.ms`. A connector that has been behind for longer than that, and for two minutes,
  stops for good at the first gap in the offsets that is not just a transaction's marker or aborted records. To tell, it reads each gap
  again, so it catches up slowly. Without the right to describe the topic's configuration, it takes the setting to be a day.

## How it checks keys

A new connector checks the first 200,000 records before it saves any, and refuses a topic that breaks these rules. After that it stops for good before the first record that
does. If the keys do not suit compaction, it also reads each gap in the offsets again, and stops for good unless that holds only a transaction's marker or aborted records.

`--trust-keys` turns these checks off, and lifts a stop for unsound keys. Use it if the key is a hash of the edge, if your producer chooses each edge's partition itself, or if such a topic
has many transactions and was never compacted.

One key must stay in one partition. So all producers must use one partitioner, and partitions may be added only while the connector has no lag and the producers are stopped, since they learn of new ones late.
It stops for good if it meets a key in two. That check is free with the partitioner of Java's clients, librdkafka or Sarama, unless a record is older than one that was read before partitions were added. With any other, the connector
reads the topic again at each connection, and keeps every key in a temporary file. If the topic has discarded records since the feed began, it may then ask for `--trust-keys`.

## Debezium's placeholders, stops and repeats

In place of a long value that an update has not changed, Debezium may write a placeholder. In a wide row, even a UUID counts as long. The connector takes such an end from the old row or, with `--row-key`, from its map.
If you have changed `unavailable.value.placeholder`, give that text as `--unavailable-value`.

The connector stops for good, also with `--rejects`, at:

- a `TRUNCATE`, or a change that does not say which edge went;
- a placeholder for `--graph-field`, or for an end whose value no record has had, or whose row got another primary key within a minute of the snapshot. `REPLICA IDENTITY FULL` prevents both;
- a second snapshot that is not incremental, since that does not say which rows went before it;
- a record of another table, or with other columns in its key. So a partitioned table needs a publication with `publish_via_partition_root`;
- an insert of a row that it knows to be there, a second row in its place in a snapshot, or a change of one that it knows was never there.
  If the slot was made beforehand, the snapshot may show changes that also follow it. So a row's first change is not held against the snapshot until a minute after that was read;
- with `--row-key`, a gap that compaction has left.

After a crash, Debezium sends its last records again. The connector leaves out a change that is older than its row's last, by `source`'s place in the log and time of commit, so a repeated delete ends no claim.
It remembers the 400,000 rows that changed last. With `--trust-table`, a start reads the last 400,000 records again for that, an equal share of each partition.
If a repeat reaches back further, the connector doubles those figures and reads again until they cover it, which takes about 200 bytes of memory a row.
If the topic has discarded the records that would tell, it stops before such a delete. `--replay` applies that all the same, so check the claims afterwards.

It reads the places of Postgres, MySQL, Oracle and SQL Server. The last two are untested, and MySQL is tested only with records that were written after Debezium's source.
Except in Postgres, a row's changes may share a place, as in a transaction that MySQL has compressed. If the very same delete comes twice at the newest place, it may or may not be a repeat, and the connector stops in the same way.

A record without a place cannot be told from a repeat, so it is refused. If Kafka Connect delivers exactly once, or the graph has no claims, `--replay` takes such records.

## How they are tested

CI runs them against PostgreSQL 15 and against Tansu, a broker of Kafka's protocol. Under load it kills connectors, the log's leader and
Postgres, starts connectors twice, and pauses them. It then compares digests, and counts the updates that were applied.

They have **never run against Apache Kafka** or Debezium themselves. Tansu keeps its records in memory, so it is paused and cut off, but not
restarted. It also shows aborted records to every consumer, and has no working TLS or SASL. Those two are tested through a proxy, with
PLAIN; SCRAM is not tested. Aborted and slow transactions, and topics that are made again or gain partitions, are tested against
[a model](../python/tests/packaged/model_broker.py) of a broker.
[A model of Debezium](../python/tests/packaged/model_debezium.py) makes its records from a real PostgreSQL's changes, while six sessions contend for the same edges.
