# A forced recovery waited for ever for a node that was running

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** The only log node could not read its file `layouts`. It counted as silent, and cannot be named as lost.

**Cause.** That one failed read voided its whole list of checkpoints.

**Fix.** It lists them all the same. The recovery waits only if it has checkpoints that nothing but a note explains, and the status then names the file, which
an operator may remove. To go on unasked would give those checkpoints up for a fault that may pass.

**Cost.** The answer to `ListCheckpoints` has changed.

**Test.** `a_note_of_layouts_that_cannot_be_read_…` in `sim/tests/adopted`.
