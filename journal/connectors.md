# Connectors: where the position lives, and whose code talks to the other system

> Area: clients and operators. Status: current. Summary: a position in our own log, a snapshot that survives a crash, and one static program

## The position

A producer's `seq` makes a retry safe, but it is forgotten after an hour, and a restarted program cannot ask where it was.

| option | why, or why not |
|---|---|
| keep the position in the source: a consumer group, the slot | a crash between the write and that commit applies records twice. Edges would converge, but a repeated delete ends a claim made since |
| the same, with the record's offset as `seq` | it needs the same requests to be cut again after a restart, and fails after an hour |
| **a position in our log, moved by compare-and-set in the request that carries the updates** | one field in a request and a small table in the ledger |

Only the last was built. A source's version is its latest receipt's position, and not a count, so a source that is deleted and made again never
returns to a version that a paused connector remembers. A fence needs nothing more: a new connector writes the position back, and the old one's
next request fails. Positions belong to a graph, so that dropping the graph drops them. A topic that feeds several graphs then has offsets for each.

At first those were taken over one by one. A fault test's log showed two connectors starting 9 ms apart, which could have left each with one graph
and so ended both. Now a conflict starts the whole takeover again.

## The snapshot

Postgres can export a snapshot that matches a new slot exactly, but it ends with its connection, so a large table would start again after every
crash. We note a place in the WAL, scan in key order with the last key in the position, and then replay from that place. The price is that the
graph mixes old and new rows until the replay has passed the scan.

We first believed that any scan after that place would do. But a scan also sees commits with `synchronous_commit = off` that are not on the disk yet,
and a crash undoes those without a trace. A test that stops the WAL writer lost such a row from the table, which the graph had. The scan now forces a flush first.

## Outward

The plan was a saved batch, with a full copy once that has expired. That is two paths, and the rare one would have needed a "forget everything"
record, which every consumer must understand. Instead each session reads the destination back and writes the difference. It costs one read of the
matching at each start, and also mends a table that someone has edited.

## Libraries

| | why, or why not |
|---|---|
| **`rdkafka`** | the reference client, with transactions. With OpenSSL, it took 6 minutes of CPU and 300 MB to build, and needs make, Perl and C++. So it is a feature, which the wheel and the image have |
| `krafka` 0.28 | pure Rust, but 125,000 young lines, for Kafka 3.9 and Rust 1.95 and later. Not built |
| `rskafka` | no transactions. Not built |
| **`pgwire-replication`, with `pg_walstream`'s parser** | the TLS of either brings in aws-lc beside ring. So TLS is ours, and the library reaches it through a private Unix socket |

The connectors are in the nodes' program, whose pages count against their cap. These are MiB on a node of three, after a small load; each is the
median of nine, at commit 24e3069.

| build | peak | anonymous | mapped from files |
|---|--:|--:|--:|
| dev, without `connect` | 20.2 | 3.9 | 16.3 |
| dev, with Postgres: the default | 20.6 | 4.0 | 16.3 |
| dev, with Kafka too | 21.9 | 4.7 | 16.8 |
| the wheel's: release, static, with both | 18.0 | 4.3 | 13.5 |

## One static program

A wheel for old systems usually means building against an old glibc, in a container or with `zig`. Since glibc 2.34 a static program can look names up
without plug-ins, so one static build serves the wheel and an image with nothing else in it. musl was not tried, as the nodes tune glibc's allocator.

## What the tests showed

- The broker in the tests, Tansu, gives a partition's end as one past the *start* of its last batch: 11 for 17 records. A connector that had caught
  up took that for a topic made anew, and stopped. It now reads to the end before it believes that.
- One fault test counted 699 updates too many. The topic had them too: the test's own writer had sent a batch again after a cut.
- We planted three bugs. Not reading the destination back failed the fault test. Ignoring a graph's own offsets showed as a wrong count in 2 of 6 runs,
  and ignoring the saved part of a large transaction not in its one run, as those need a kill at the right moment. Each now has a test without luck.

[earlier-figures.md](earlier-figures.md#connectors) has the speeds. One request is in flight while the next is read, and that was enough.

## All four, against their limits

`python/benchmarks/connectors.py` with `--updates 300` and `1500000`, in the dev profile. The source, three nodes and the connector shared four cores of a machine with a load over 200, so only the CPU says much.

| | 300, s | 1.5 million, s | the connector's CPU for one, µs | its limit |
|---|--:|--:|--:|---|
| `from-kafka`, JSON | 0.44 | 6.6 | 2.8 | 1.9 µs with `--trust-keys` |
| `from-kafka`, Debezium | 0.44 | 21 to 45 | 13.4 | 6.0 µs with `--trust-table` |
| `from-postgres`: a third as the snapshot; the rest as changes | 0.84; 0.43 | 1.5; 8.0 | 0.8; 3.2 | not measured |
| `to-kafka`: the first result; a restart | 0.78; 0.83 | 6.6 to 7.9; 6.5 to 7.3 | 6.0; 5.8 | not measured |
| `to-postgres`: the same | 0.09; 0.09 | 4.0; 2.7 | 0.5; 1.6 | Postgres makes those rows by itself in 2.3 s |

The worst gap is [the record of Debezium's rows](kafka-keys.md#the-live-rows). Its profile is flat, between the file's B-tree and parsing each record a second time. Two changes were each run three times, in turn with the old program.

| change | CPU before, s | after |
|---|--:|--:|
| A filter spares a new edge its look-up in the file | 25.5, 22.5, 21.6 | 19.7, 20.0, 20.5 |
| At a restart, `to-kafka` compares its two readings in one pass, and makes no sets of them | 12.0, 10.9, 12.0 | 9.1, 8.7, 8.6 |

Most of Debezium's gap is left. The next step is to parse a record and its key once, for all the checks.
