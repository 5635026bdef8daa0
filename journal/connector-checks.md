# What the connectors check, in detail

> Area: clients and operators. Status: current. Summary: how the connectors tell that a source has lost or repeated something, and how they are tested

[The manual](../docs/connectors.md) says how to set a connector up, and when it stops. This has how each of them tells, what that costs, and the rarer settings. [connectors](connectors.md), [kafka-keys](kafka-keys.md) and [debezium](debezium.md) have the reasons.

## A full cluster

If the cluster stays full for ten seconds, the connector reads up to two million updates ahead, and lets those transactions or records go
first that only delete or clear, or whose expiries have run out. So deleting from the source makes room. One that also inserts waits its turn, unless later deletes undo its inserts.
Meanwhile the graph may be in a state that the source never had. A request that is refused is sent in parts, each of whole transactions or records.

## What makes `from-postgres` read the table again

When it cannot tell whether it has missed a change, the connector *audits* the table: it reads all rows, and compares them with its checksum. Changes may wait meanwhile.
That happens:

- after a restart of the server, if the slot is past the table's last commit;
- for a partitioned table or a partition, at each connection, and whenever the partitions change;
- if an end is no number, text or UUID: when any enum is altered, or a setting that shapes a value's text;
- when an end or the weight is altered in its type, or together with another column;
- when a partition, or a table that no publication names, gets a new file, as by `VACUUM FULL` or `CLUSTER`.

A table with weights may then be copied again. That keeps the claims, but results mix older and newer rows meanwhile, and the edge of each row comes back, even if a client has deleted it. It takes one of these, [and no plain grant](second-copies.md):

- the table gets a new file while an end or the weight is altered, as by `ALTER COLUMN … TYPE`;
- a partition that has rows is exchanged, or was unlogged;
- a change in the stream has another weight than its row, or its columns in other places, as after two columns have traded names;
- after a restart the slot is past the table's last commit, and [the rows' versions leave a doubt](bugs/restart-applies-rows-again.md).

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

They have **never run against Apache Kafka** itself. Tansu keeps its records in memory, so it is paused and cut off, but not
restarted. It also shows aborted records to every consumer, and has no working TLS or SASL. Those two are tested through a proxy, with
PLAIN; SCRAM is not tested. Aborted and slow transactions, and topics that are made again or gain partitions, are tested against
[a model](../python/tests/packaged/model_broker.py) of a broker.
[A model of Debezium](../python/tests/packaged/model_debezium.py) makes its records from a real PostgreSQL's changes, while six sessions contend for the same edges.
Where its jars are at hand, [Debezium itself](../python/tests/packaged/test_debezium_itself.py) goes through the same load, an incremental snapshot and a crash, and its changes must be the model's.

## Ids

Ids have 64 bits and no sign, and Postgres's `bigint` has a sign. So an id from 2⁶³ up is stored as the negative number with the same bits,
and a negative number is read as that id: −1 is 18446744073709551615. An id that came from a `bigint` goes back as the same value.
In a source table, `numeric` and `text` columns may hold the unsigned form too. So that two rows are never one edge, a column keeps to the form that it
used first, and an id with a plus sign or a leading zero is a bad record.

In a graph with [text ids](../docs/contract.md#text-ids), a field's or a column's text is the id, whatever its type. In CSV, spaces around a field are dropped unless they are within its quotes. A source that release 0.2.0 began drops those too. `to-postgres` makes its columns of ids `text`.
`to-kafka` writes them as JSON strings, also in a record's key. A request holds about half as many updates of UUIDs as of numbers, and an eighth of the longest ids.
That also goes for the largest transaction or record that is applied as one.

## Postgres's rights, TLS and tables

If the table has row-level security, the user needs `BYPASSRLS`, or a policy `USING (true)` that no other restricts. Otherwise the connector ends when it must read rows, and goes on once you grant that.
Its own sessions are exempt from the role's timeouts for statements, locks, transactions and idle sessions.

The password comes from `PGPASSWORD` or `--postgres-password-file`. The URL takes `psql`'s `sslmode`, `sslrootcert`, `sslcert`, `sslkey` and
`channel_binding`, and the first four may be in `PGSSLMODE` and so on. The default is `prefer` for `localhost` and loopback addresses, and `verify-full` for any other host.
That checks the server against the public issuers, unless `sslrootcert` names a file. `--postgres-ca-file` stands for both.
If TLS is offered and fails, the connector ends. With `prefer` it goes on in plain text, with a warning, only if `pg_hba.conf` admits the user in no other way.
The server's key must be RSA, Ed25519, P-256 or P-384. A certificate that is checked must list its host as a subject alternative name, and not be an issuer's itself.

The connector's name is `roundhouse`. If `synchronous_standby_names` matches that, it does not start. If the setting comes later, it drops its stream within a second, and waits until the setting has gone.

The table has one row for each edge. `PRIMARY KEY (load, carrier)` is all that it takes. With another key, it needs a unique index on the
two ends, and a replica identity that has them; the connector checks, and names the statement to run. Each partition has a replica identity
of its own, so give a new one the same as the others before it has rows. For an undirected graph, keep each edge in one direction only, as with `CHECK (a < b)`. While it has a row for each, it has the weight of either, and it goes with the last.
Neither an end nor the weight may be a generated column, since Postgres does not replicate those. Nor may it be of a composite type, or of one such as `regclass`.
From Postgres 18, a published table with `REPLICA IDENTITY FULL` refuses updates and deletes if it has any generated column. So there the connector asks for an index as the identity, and never for `FULL`. It begins no feed of a table that has `FULL`, unless another publication has that table too. A feed that has begun logs the statements that mend it.
Other columns may hold bytes that are no text in the database's encoding. In an end, those stop a copy or an audit, also with `--rejects`.

## All that stops `from-postgres` for good

It looks for these every second, and saves its verdict with the position, so it stays stopped however often it is started again.

| where | what has happened |
|---|---|
| the table | It is truncated, replaced or made unlogged, loses its unique index, or gains a child table. Or an edge is deleted that had two rows while that index was away. |
| a column | It is dropped, or gets another kind of type. A `weight` column is added, or `ALTER COLUMN … USING` changes the ends. Or the text of an end changes, as when an enum's label is renamed, or `TimeZone` is set. |
| a partition | It has rows when it is attached, detached, dropped or truncated. Delete its rows first, or insert them afterwards. Versions 13 and 14 have [more such cases](../docs/known-issues.md#connectors). |
| the publication | The table leaves it for a while, or its settings or its owner change. Other tables may join and leave, but not one that the table is a partition of. |
| the slot | It is lost, someone else advances it, or it is past the position of a graph that was restored from a backup. |
| the server | It has gone back, by a restore or by a failover to a replica that lagged. A replica that has lost nothing, and has a copy of the slot, is followed. |

## Kafka's fields and deadlines

The cluster keeps the offsets under the topic's name, or under `--source`. If several graphs share a topic, those that had read past a gap can go on without the others. In either format, a tombstone's key is `SRC,DST`, or an object with the ends under the names of the flags or as `src` and `dst`.

`--src`, `--dst`, `--weight` and `--op` name the fields, and in JSON `a.b` is a field within a field. Case does not matter. A field is also found beside the two ends, and in the `payload` beside a `schema`. Without an op, a record inserts. The
ops are [the contract's](../docs/contract.md), with the fields `capacity`, `owner` and `ttl_ms` where they apply. Other fields are ignored, and so is the
weight in a graph that has none. In a graph with [costs](../docs/contract.md#costs) the weight is the cost, and one named `cost` goes before one named `weight`, even if it is null. A weight may be written as `900.00`, and have a fraction if the graph has [decimals](../docs/contract.md#decimals). A value of `null` counts as none. If such a record's key is an object without the ends, the connector stops for good.
With `--graph berlin,paris --graph-field market`, each update goes to the graph that it names.
`capacity` and the ops that end in `_right` take their right vertex from `--src`, so such a record that has both ends is bad. In CSV, a capacity or a duration may have the place of `--dst` if no later field is filled.
A duration counts from when its record is saved in the cluster. An expiry that waits for room that long also clears its vertex meanwhile, as it would have with room. For a time that does not depend on the connector's lag, give `until_ms`.
A record whose timestamp is after its vertex's expiry is spared by that however late both are read: it waits until the expiry's batch has ended, [also if batches are manual](bugs/manual-batch-clears-a-later-offer.md).
An insert that is saved only after an expiry, a block or a retirement has run out [stays](../docs/known-issues.md#connectors), whenever it was written. So repeat a vertex's expiry in each record with an offer of it.

## The keys that a topic may have

| the topic | its keys |
|---|---|
| has one partition, and was never compacted | may be anything |
| has several partitions | are all made in one way: of both ends, of one end, or of the graph's name. JSON's fields keep one order and spacing, and all keys have one way of padding, signing, quoting and escaping. In an undirected graph the lesser end comes first. `delete_left` needs keys of the left end, `delete_right` of the right, and `delete_vertex` of the graph. A capacity's key may be its vertex. Inserts alone, without weights, need no key, but Debezium's key of other columns is refused at once |
| is compacted | have both ends, in one order unless the graph is undirected, and the graph if there are several. A record is one insert, delete or capacity |

The other ops that end in `_left` or `_right` need the same keys as those deletes. So a topic that both refreshes trucks and retires loads needs one partition.

## Debezium's table

Of an update that is set aside as bad, the good row still applies. `numeric` ids need `decimal.handling.mode=string`, and so do `numeric(P,S)` weights in records without their schema.

| the table has | give | what the connector does |
|---|---|---|
| the ends as its primary key, with `relreplident` `d` or `f`; or as another key, with `f` | `--trust-table` | It applies each record by itself, so the feed outlasts its topic's retention. In an undirected graph, no edge may have a row for each direction. |
| any other primary key, with `d` or `f` | `--row-key id` | It maps each row's key to its edge, in a temporary file (in `TMPDIR`). An edge goes with its last row, and has the weight that was written last. Each start reads the topic again, and is refused if a live row's record has been discarded. |

`f` is `REPLICA IDENTITY FULL`. What you say must hold for the whole life of the topic. Debezium must begin with a snapshot, and keep its slot.

**Unwrapped rows**, which `ExtractNewRecordState` makes, say less than the envelope, so prefer that. They are read with `--format json --trust-table`, and are refused unless they have all of this:

| they need | because |
|---|---|
| a key that is exactly the edge | An update has no old row. |
| `delete.tombstone.handling.mode=rewrite-with-tombstone`, or `rewrite` | The other modes drop a delete, or leave a tombstone that has no place. |
| `add.fields=op,lsn,source.ts_ms` for Postgres, or the fields of another database's place and `source.snapshot` | Repeats and snapshots are known by those. Without the last, an incremental snapshot stops the feed as a second whole one does. |
| `--never-truncated`, by which you vouch that nobody may truncate the table | Every mode drops a `TRUNCATE`. |

Without `--trust-table`, a row that has neither `__deleted` nor `__op` passes for a plain record, and none of this is checked.

## What is written to a destination

The table is created if need be, and belongs to the connector, which fills it again if it is truncated, dropped or replaced. It writes
only while the table has its primary key, `left_id` or `rank`, so it waits for the restore of a dump, which adds that last. It also takes a checksum of the rows,
at least every 20 s, and so undoes an edit, after which every row has the next batch, and removes rows that a restore has copied into a table with a key. So no policy or trigger may hide a row from it. 

Every record has the header `batch`. A summary or a `top` also has `run`, which tells one connector's from another's. Each result is one transaction. A new topic gets one partition, and is compacted, so that it always
holds the whole matching. If you make the topic yourself, compact it too: the connector writes a pair again that has aged out, but a consumer may miss it meanwhile.
A `top` is one record, and the connector ends if that is larger than the topic's `max.message.bytes`, which is 16 MiB for a new topic.
The pairs stay in the partitions that the topic had at its first result, whose number is the summary's header `partitions`. So a key never
moves, and partitions that are added later get only summaries. `top` stays in its first partition too.

**What a consumer may see twice.** With `isolation.level=read_committed`, setting each key to its latest value is always right. After a restart, the connector repeats the summary or the `top` of the batch that it wrote last.
If it was stopped in the middle of a result, the next result also sets or withdraws that one's keys, for the sake of consumers without `isolation.level=read_committed`, who have seen its records.

**A second topic.** Compaction may remove an aborted result's records before the connector is back. So it first notes each result's keys in `roundhouse-TOPIC-doubts`, which it creates.
If it may not, create that topic yourself, compacted and with one partition. Without the rights to it the connector ends before it writes a pair, unless it has `--committed-only`.

- **A destination may be down for any length of time.** After each new connection, the connector reads what the destination holds, compares that with
  the newest result, and writes the difference. Results that were published meanwhile are skipped, as are those within `--interval`.
  It looks at the destination every second, so it also does so while the graph is quiet.

- **A second connector is safe.** Into a graph and to Kafka, it takes over, and the first ends with an error, or [rarely the second](bugs/slow-commit-takes-the-topic-back.md). To Postgres, it stands by.

## Metrics

`--metrics 0.0.0.0:9400` serves these at `/metrics`, each with the prefix `roundhouse_connector_`.

| | |
|---|---|
| `lag` | what is still to be carried: records of Kafka, bytes of Postgres's WAL or, for results, batches |
| `progress_timestamp_seconds` | when it last carried something, or found nothing to. Alert on this too, since the lag stands still in an outage |
| `batch` | the batch of the last update saved, or of the last result written |
| `updates_total`, `rejects_total`, `retries_total` | |
