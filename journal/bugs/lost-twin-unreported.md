# A cell that had lost a replica for good showed in neither `healthy` nor `warnings`

> Area: moves, growth and room. Status: fixed.

**How it showed.** One of eight well-filled nodes was dead for a minute. A cell ran on one node, and the status said nothing.

**Cause.** A twin holds no saved data, so its loss is no problem of health. Nothing else looked at it.

**Fix.** The status has a warning while a cell is short of replicas.

**Cost.** None.

**Test.** `a_peer_replica_that_is_lost_and_finds_no_room_is_a_warning` in the ledger.
