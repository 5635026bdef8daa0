# The status misled in four ways about the log's voters

> Area: the log, disks and recovery. Status: fixed.

**Found by** an outside test of the log.

| how it showed | cause | fix |
|---|---|---|
| It named a `replace` that never ended | it asked whether the sweep would end, and not whether a leader could then be elected | it names one only if most voters run |
| It hid what a standby waited for | gateways ask only log nodes | a log node without a leader asks its standbys, and passes their words on |
| `needs_operator` was false while nodes followed an earlier log | the leader's own status has no such field | that leader gives an obstacle, as after a rollback |
| No warning of a zone with two of four log nodes | an even number was taken for a replacement | the sequencer knows the intended number, and warns |

**Cost.** While nodes follow an earlier log, the status takes a second, and names no leader.

**Test.** Those whose names begin with `the_status_` in `crates/testing/sim/tests/voters.rs` and `disks/emptied.rs`.
