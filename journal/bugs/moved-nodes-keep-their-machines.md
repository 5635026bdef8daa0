# After addresses were edited, all copies of a checkpoint could share a machine

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** An outside test of the voters moved nine nodes onto three machines. The status was healthy, and the loss of one machine destroyed a graph.

**Cause.** The log noted a node's machine and zone only when it joined.

**Fix.** A node that starts at another address, machine or zone than the log has tells it so, as it does of its memory. The leader then spreads copies and votes again. The call exists since format 16.

**Cost.** One entry for each node that has moved. A node that is down counts at its old place until it starts.

**Tests.** `nodes_that_are_moved_onto_fewer_machines_spread_their_checkpoints_and_votes_again` in `testing/sim/tests/zones.rs`, and the last in `tools/roundhouse/tests/operate/slips.rs`.
