# A `replace` that had been called off was made all the same, and two that overlapped undid each other

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** On real nodes, with no fault. A `replace` was interrupted, and `drain` said that its new node had left. That machine then came up, and took the old node's vote.
Once it was switched off, the cluster did not come up after a restart. Two replacements whose machines came up together could give an old node its vote back.

**Found by.** A tester of the operator's commands.

**Cause.** The leader chose the new voters, waited up to two minutes for the new node, and then wrote that choice, whatever had happened meanwhile. `add` had the same wait.

**Fix.** Each entry is decided under one lock, from the members as they are then, and only while the board still lists the new node. A withdrawal holds that lock until the board has changed.
A command that is still waiting is told that its change was called off.

**Cost.** One more kind of refusal on the wire.

**Test.** `testing/sim/tests/late_machines.rs`. Its first two tests fail without the fix. The overlap is a race, which the third did not meet on the old code.
