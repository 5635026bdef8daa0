# A forced recovery gave up a sound checkpoint for a later one that was damaged, and so lost the whole graph

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** In the simulation. The survivor had an old log and the checkpoint that goes with it. The other two nodes had a later one, each with a
flipped bit. The graph adopted that, the keepers dropped the sound one, and it never had a result again.

**Cause.** Since [later checkpoints are preferred](recovery-ignores-later-checkpoints.md), a file's name was enough to displace another.

**Fix.** Workers check their files when the leader first asks for them, and it waits for that. A checkpoint with a cell that has no sound copy is adopted only
by a graph that has no other, and brings no lost graph back.

**Cost.** A forced recovery reads every checkpoint once more before it begins. The wire's format changes.

**Test.** `a_later_checkpoint_displaces_a_sound_one_only_if_it_has_a_sound_copy` in `sim/tests/adopted/mod.rs`.
