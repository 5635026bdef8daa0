# A tombstone deleted the reverse edge on a topic whose keys had dst first

> Area: connectors and the chart. Status: fixed in part.

**Found by** a test of the connectors' fixes, before any release had it.

**How it showed.** Values were JSON, and keys `DST,SRC`. The tombstone of (12, 40) deleted (40, 12).

**Cause.** [A plain key is read in any format](tombstone-with-the-other-key.md), as `SRC,DST`. The order of earlier keys was noted, but counted only on a compacted topic.

**Fix.** If an earlier key had `dst` first, the connector ends before such a tombstone.

**Cost.** `--trust-keys` skips the check. A topic whose inserts have keys of JSON and whose tombstones have plain ones may need it.

**Test.** `test_a_tombstone_deletes_no_reverse_edge_where_keys_have_dst_first` in `python/tests/packaged/test_kafka_troubles.py`.
