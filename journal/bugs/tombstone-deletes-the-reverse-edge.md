# A tombstone deleted the reverse edge on a topic whose keys had dst first

> Area: connectors and the chart. Status: fixed in part.

**Found by** a test of the connectors' fixes, before any release had it.

**How it showed.** Values were JSON, and keys `DST,SRC`. The tombstone of (12, 40) deleted (40, 12).

**Cause.** [A plain key is read in any format](tombstone-with-the-other-key.md), as `SRC,DST`. The order of earlier keys was noted, but counted only on a compacted topic.

**Fix.** At first the connector ended before such a tombstone if an earlier key had `dst` first. That also hit sound topics whose inserts have keys of JSON, so `--trust-keys` had to skip it.
[The check that replaced it](tombstone-with-text-ids-is-lost.md) is exact, and always made.

**What is left, and why no fix is possible.** If no record with a value has a plain key, a topic whose tombstones mean `DST,SRC` has the same bytes as one whose tombstones mean `SRC,DST`, which the manual allows. The connector logs how it reads the first.

**Test.** `python/tests/packaged/test_kafka_tombstones.py`. Its last test is expected to fail.
