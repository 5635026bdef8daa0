# What release 0.3.0 mended

> Area: testing and measuring. Status: current. Summary: all that release 0.3.0 mended, as users could have met it

These bugs are all in 0.2.0. [The changelog](../CHANGELOG.md#030) has the steps for the upgrade, and [bugs/](bugs/README.md) a note on each.

## Lost data that is fixed

- After `undrop --as`, a write or a claim could reach the graph that used to have its name. A forced recovery could delete an undropped graph, and it and `salvage` could give a name the wrong graph.
  A late drop or write for `compat` or `routes` could reach the other after `undrop --as`.
- `replace` could succeed while the old node had the only checkpoint. A standby could vote on a log node's machine.
- An operator's copy of a log file made a node delete the original. A folder from a copy of the cluster could overrule the original's.
- `salvage` missed shortened logs and standbys' votes. A forced recovery from a log that lacked a restore sent batch numbers backward, and a second one could lose updates.
  One from a log that lacked a drop deleted that graph's newer checkpoints. A second one now brings back a graph whose checkpoint was away during the first.
  `salvage` now says if a cluster has run on old copies of its log's disks, and needs `--accept-data-loss`.
- A cluster on old copies of most log disks stayed healthy if the nodes that knew better started late. It now stops when one returns, until a forced recovery.
  A first node that has run alone on an old disk sets that log aside when it hears its cluster, and the status warns. After a stop of all nodes, that log could overrule the cluster's.
- Two backups into one place could both succeed on an S3 store that ignores conditions. `restore --again` could put a connector's position back.
- `restore` took a graph with running deadlines for empty, and kept edges that had to go with their claims. `convert_hashed_names.py` lost claims and deadlines.
- A `block` or `retire_…` whose time had passed swallowed later inserts of its batch, so a lagging `from-kafka` lost offers.
- With text ids, `load` could drop or invent rows. `matching --pairs`, `--claims` and `edges` now quote ids so that they load back.
- `from-postgres` skipped rows when it resumed a copy, and lost an edge with its reverse row. On PostgreSQL 13 and 14, it missed the rows of a table that was written and then attached as a partition, and could take those of a detached one. `from-kafka` missed a broker's lost tail.

## Wrong answers that are fixed

- **The matching.** Small graphs with costs, or with many capacities, were not solved exactly. A few deletes could undo unrelated pairs. A market of nested sizes could rest at two thirds of the best.
  After a move, a new load could wait 14 results. A manual batch could leave a free load beside a spare place. The batch that made a graph small was not always solved exactly.
- **After a forced recovery,** a repeated write could be applied twice, and a lost receipt could pass for saved. From a log of 0.1.0, the first result had what had run out.
  A repeated claim could book a released pair again, or get `not_held` before it was granted. Where a recovery cannot recognise every request that it has kept, a running client now ends a write in doubt with `Forgotten`.
- **Claims.** A confirmed claim could run out, and one slow clock, a drop or another graph's inserts could move deadlines. A claim that was refused in a drop could be held after an undrop.
  A repeated claim could report a grant that had ended. Python's `booking` could keep its pair after a forced recovery.
- **Text ids.** After a restore, an old result could name a pair that never was an edge. A read that raced a drop could give them as numbers. Ties of betweenness were cut by hash.
- **Betweenness.** `error_bound` did not cover edges, and was too small where paths tie or cross a bridge. It can be wider now. `rough` of the edges' ranking goes by the best edge, and the status warns of it too.
- **`load` and Python** could take one column for another, round each row of a sum, and give untrue receipts. A subscriber could miss that the history had changed.
  One-way arcs of a DIMACS file were saved both ways. A write that was resumed after an hour could be applied twice, also if the client's clock had gone back.
  Python ignored the sides and directions of NetworkX's views of edges, and its `saved_rows` was untrue with `repeats=`. `load` swapped the ends of Parquet with an index of pandas, and made vertices of totals and arrows.
- **`from-kafka`.** Debezium's repeats ended claims, and its second snapshots, rejected deletes and unwrapped rows left edges. Damaged records, changed flags and padded keys went unnoticed.
  `retire_right` could hit the wrong truck, a null cost became the weight, text ids were trimmed within quotes, and `--columns Op` turned deletes into inserts.
  A remade topic's records reached the graph. In a full cluster or a manual batch, an expiry took later offers along. Dropped records without keys, and a second row within Debezium's snapshot or transaction, went unnoticed.
- **`from-postgres`** kept edges with `inet` ends or renamed enums, ended a claim when a twin row went, ignored a column named `"Weight"`, and saved changes that followed a lost partition.
  With `extra_float_digits` below 1, it rounded weights of the type `real`.
- **`to-postgres` and `to-kafka`** could write names as numbers, keep stale labels and edited rows, and miss that a topic had lost records.
- **Backups** with costs or directions had a format that 0.1.0 accepts and misreads. `backup --batch` accepted a batch that a recovery had lost.
- **The status** could claim `survives_node_loss` wrongly, and hid full disks. It now names members that keep the format from rising. `RoundhouseNoQuorum` was silent if no gateway answered.
  **The console** could show stale or wrong bookings as current.

## Security

- A producer named `restore.…` passed its quota, and a token for one graph could move all graphs' batch numbers.
- A token that was commented out still worked, and errors could put a token in the log. Other sites could frame the console.
- The Postgres connectors could speak plain text despite `sslmode = require`.
- Imports of claims, and text ids that were chosen to share a hash, could take a node over its memory cap.

## Stops and stalls that are fixed

- A job of the matching could run for ever, beside a huge fleet or after a manual batch that cancelled bidders.
- A trickle of deletes gave inserts 429 without end. A graph over its quota refused offers and renewals, and a split over cores could pass the quota.
  Small graphs now give up cells for a full one, so 507 comes later. `load --owner` works on a full cluster.
- Many graphs used up the open files, and a halted graph stopped the writes of others. Standbys now follow `add`, `drain` and `replace` without restarts.
- A few inserts could take minutes to rank, and a job of betweenness could fill a small disk.
- A gateway that was cut off told followers that there was no news. Followers of large fleets held results up. With TLS, downloads reset each other, and idle clients cut them off.
- Results could stop for about 3 s when a restarted node was slow and got its cells back.
- Pairs could not be read during some moves. A proxy's own 404 page jammed a Python client. Python's `create=` refused a `DiGraph` with one-way edges.
- Inserts, `undrop` and `restore --graph` got 507 although they would fit. The cluster now first moves single cells and relays. A full cluster keeps its spare room through a node's loss.
- A full graph took few claims a batch, and no import of 256. One that 0.2.0 filled takes them from its next move, also after a restore.
  After deletes in a full cluster, a graph could spread into the freed room, so that the deleted edges got 507. That is now rarer.
- Queued manual batches gave writes 429 for minutes. A close now waits up to 8 s while over 10 s of work is queued.
- Upgrading from 0.1.0 took minutes if one carrier had hundreds of thousands of loads.
- A repeated `add` or `replace --dir` waited for a new node that an older program had started.
- A halted graph could not be backed up, and slow checkpoints kept a backup from ending.
- New partitions could stop a sound `from-kafka`. `from-postgres` stood still after bad text in a database with an EUC encoding.
  A role's `transaction_timeout`, `lock_timeout` or `quote_all_identifiers` could stall or stop it.
  On PostgreSQL 18, its publication made a table with a generated column refuse updates and deletes. `to-kafka` took a topic back from its successor after a new partition or an outage.
