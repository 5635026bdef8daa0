# From-kafka ended with a wrong graph on topics that its check of keys let through

> Area: connectors and the chart. Status: fixed.

**How it showed.** Handwritten topics were tried against [the check](../kafka-keys.md). None came from a real Debezium, so that it fills a key with zeros is an assumption.

| topic | cause | fix |
|---|---|---|
| Keyed by the ends, of a table without `REPLICA IDENTITY FULL`. A deleted edge stayed. | Zeros were believed if the key had them too. | No single record tells this from a true delete of `0,0`. The connector stops unless [the row is live](../kafka-keys.md#the-live-rows), also with `--rejects`. |
| The deletes' keys have their fields in another order. 6 of 20 edges stayed. | The checksum of a key's fixed text was a sum. With text ids it left out JSON's names and spaces too. | It is a hash of that text in order. |
| One key in two partitions, the newer read first. The edge was lost. | A move among inserts was forgotten. | A saved bit remembers it, and the first update that needs an order stops the connector for good. |
| Compacted, with `null` as the tombstone's text. The edge stayed. | Two places decided what a tombstone is. | One does. The check of keys now sees the delete that it stands for, too. |
| Debezium's serial key, several partitions, only inserts so far. It was refused only at the first delete. | Inserts need no order. | The key's names are enough to refuse it. |

**Cost.** A table with a serial key that only ever grows needs `--trust-keys` for several partitions.

Three more took [a record of every row or key](../kafka-keys.md#the-live-rows): an edge with two rows went with the first, an update of an end without its old row left the old edge,
and a key's move was seen only within a session.

**Tests.** All of `crates/tools/connectors/src/inward/rows/tests.rs`. In `crates/tools/connectors/src/inward/records/tests.rs`: `either_form_of_tombstone_…`, and cases of the two tests of keys in partitions.
In `test_kafka_model.py`: `test_a_key_that_moved_among_inserts_…`, `test_debeziums_serial_key_…` and `test_nothing_is_saved_if_debezium_has_filled_…`.
