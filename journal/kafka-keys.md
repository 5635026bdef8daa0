# Topics whose key is not the edge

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

## What it cannot see

One key in two partitions, as after partitions were added or with two partitioners, is noticed only within one session, by a table of two million hashes.
Records without a key that a cleaner has dropped are noticed only if they leave a gap of two offsets or more, and the topic's settings can be read.
