# The position of a topic with 250 long partitions did not fit

> Area: connectors and the chart. Status: fixed.

**Found by** a developer, from a lead.

**How it showed.** The cluster refused it, and the connector ended.

**Cause.** The checksums of the partitions' last records had taken a sixth of the 4,096 bytes, and the offsets were written in decimal.

**Fix.** More than 128 offsets are written as varints in base64. Both forms are read.

**Test.** `test_a_position_has_room_for_250_long_partitions`.

**Cost.** Such offsets cannot be read by eye, nor by a connector of 0.2.0.
