# What identifies a row of Debezium's table

> Area: clients and operators. Status: current. Summary: what identifies a row of Debezium's table

**The problem.** Release 0.2.0 inferred a table's key and replica identity from its records ([kafka-keys.md](kafka-keys.md)). Three attempts to break that each found 7 to 10 more
wrong graphs. A sound and an unsound table can give the same bytes: `message.key.columns` may name any columns, and a column that was not logged is filled with a zero or its default.

| option | verdict |
|---|---|
| More rules | No rule can part equal bytes. |
| Require `--trust-table` of everybody | Exact, but drops tables with a serial key, which are the usual ones. |
| Take the record's key for the primary key | That is a guess again. |
| The operator names the identity: the edge (`--trust-table`) or some columns (`--row-key`) | Chosen. An update follows from its record, or from an exact map. Checks can only stop the feed. |

The map needs no old ends, so it follows a table without `REPLICA IDENTITY FULL`, which 0.2.0 refused. A table without any key is no longer taken.

## Repeats

A repeated delete and insert bring the edge back, but not its claim.

| option | verdict |
|---|---|
| Drop what is not beyond the greatest `source.lsn` | Wrong. Transactions come in the order of their commits, and a bulk insert's rows share a place. |
| The same by `source.sequence` | Its meaning has changed between releases of Debezium (its pull request 2563), and a position has no room for 250 of them. |
| Drop a record that equals a remembered one | Wrong once some are forgotten or compacted: the delete is applied, and the insert after it dropped. |
| Drop a change that is older than its own row's last | Chosen. A row's lock orders its changes, and its last change is never dropped, so forgetting leaves no wrong edge. |

An insert is logged before it waits for a unique index, so it may have a lesser place than the delete before it. The first version therefore let through any insert of the same millisecond.
The model of a table found that this moves a row back, and ends a claim. Such an insert is now dropped if its row is alive.

A tester then found that [a snapshot's place orders nothing](bugs/debezium-change-behind-the-snapshot.md), and [three repeats without a lesser place](bugs/debezium-repeats-unnoticed.md).

The records in the first tests were written after its documents and its source.

Handwritten records lacked what Postgres really does, and so hid [a placeholder](bugs/debezium-placeholder-becomes-a-vertex.md) and [an unpinned snapshot](bugs/debezium-slot-made-beforehand.md).
`test_debezium.py` therefore takes its rows, places and times from a real server, and models only the JSON.

## Debezium itself

An outside test then ran its embedded engine, and found five more wrong answers: [two with snapshots](bugs/debezium-snapshots-misread.md), [one with retention](bugs/debezium-snapshot-aged-out.md) and [two with defaults](bugs/debezium-writes-defaults.md).

| option | verdict |
|---|---|
| Take only envelopes from Postgres | It would delete the most rules. But releases have stored positions for unwrapped rows and for MySQL, and those feeds would have to begin again, and lose their claims. |
| Give unwrapped rows the envelope's rules, and refuse at the first record what cannot be exact | Chosen. |

`test_debezium_itself.py` runs version 3.7.1. In each of four set-ups, the model's some 1,300 records of a busy table were Debezium's in key, op, rows, place and time.
The engine saves its offsets whatever `offset.flush.interval.ms` says, so a kill repeated almost nothing. The test puts an older file of offsets back.
