# Topics whose key is not the edge

> Area: clients and operators. Status: current. Summary: topics whose key is not the edge

With real Debezium, a table with a serial key and three partitions, the graph ended with 121 of 131 edges. An offer that is deleted and made again gets
a new key, so its insert may be read before its delete. [A compacted topic](bugs/debezium-update-compacted.md) loses records for the same reason.

These options were weighed on paper.

| option | why not |
|---|---|
| Merge the partitions by timestamp or LSN | A quiet partition may yet get an older record, so no wait is long enough. |
| Count the live rows of each edge | The count must outlast a restart, and a connector has only 4 KiB in the cluster. It would not help the plain formats. |
| Remember each edge's partition | The same, and it finds out only after the first half is saved. |
| Refuse every key but the edge | It would stop sound feeds: one partition, a key of the load, or inserts alone. |
| **Rule out the ways in which a key can follow from an edge** | Chosen. It takes a bit for each way and a checksum of the key's fixed text, which are saved with the offsets. |

Without saving those, a restart by systemd would let through the very record that was refused. For Debezium the key's field names count too, since the first
serial ids often equal the first loads'. A survey of the first 200,000 records comes before anything is saved.

## What it costs

- A key that is a hash of the edge is refused although it is sound, and needs `--trust-keys`.
- If the key does not suit compaction, every transaction's marker is fetched again. How much that slows a feed was not measured. Tansu sends more than it is asked for, so there
  a marker looks like a hole, and such a topic needs the flag too. That is why walking the gaps was rejected before. A refusal is still better than a wrong graph.

## The live rows

Sound keys were not enough for Debezium. An edge with two rows went with the first. Without `REPLICA IDENTITY FULL`, an update of an end looked like one of the price. These options were weighed on paper too.

| option | why, or why not |
|---|---|
| Check the table's catalogue through a `--postgres` address | Every feed would need a new flag and a login, and it serves one database. |
| Count each edge's rows | Debezium repeats records after a crash. |
| A set of rows, by a hash of all columns | Equal rows are one, as when a table of two columns swaps ends. After `ADD COLUMN`, no old row fits, and its edge would stay for ever. |
| Take the graph as the record of rows that the topic has discarded | A connector can read only one vertex's edges at a time, and other clients change the graph too. |
| Keep the file between runs | A connector could no longer start anywhere, and the file must agree with offsets that a restore puts back. |
| **A list of rows for each edge, each with its place in the database's log, found again from the topic** | Chosen. The place tells a repeat from an equal row. An old row that fits none is the edge's only row with that key. |

A delete that leaves other rows is remembered, so that its repeat takes none of them. At first it remembered the row that it took. Random histories with repeats found an edge that stayed,
once in thousands, when a repeat was repeated. It now remembers the equal rows that it left.

The rows of a snapshot or a bulk insert share a place. So an equal row is a repeat only if another place came between, and is otherwise in doubt.

A checksum of the rows is saved with the offsets. One comparison then covers a discarded head, compaction, and a key that moved when partitions were added.
A delete that has the ends and blanks for all else proves them a replica identity, which is unique and not deferrable. That is saved, and such a table costs nothing afterwards.

The price is a flag, `--trust-table`, for sound feeds whose records are the same as an unsound one's: a table with the full identity once its topic has discarded a live row's record,
a compacted topic, and a table keyed by its ends that has updates such as `status = 'open'` before its first delete. The connector warns of the first at its start, so that it is no surprise a week later.

A second reader then found [ten wrong graphs and five needless stops](bugs/debezium-rows-mistaken.md).

## A key in two partitions

A table of two million hashes saw this only within one session. Now each record rules out those of murmur2, CRC32 and FNV-1a that would have put it elsewhere, given the present number of partitions.
While one is left, all of a key's unread records are in one partition, so partitions that are added without lag stop nothing. The exact table is built, from the topic, only when none is left,
or for a record that is older than one which was read before the partitions were added.

## What it cannot see

Records without a key that a cleaner has dropped are noticed in [all but one case](bugs/unkeyed-records-dropped-unnoticed.md).
