# Of several `replace` commands at once, all but one failed

> Area: moves, growth and room. Status: fixed.

**Found by.** A tester of the log and the disks.

**How it showed.** They waited for a leader until their patience ran out.

**Cause.** A command knew only the nodes that the file had at its start, and another command's new node had come to lead.

**Fix.** It reads the file again while it waits.

**Cost.** None.

**Test.** `a_waiting_replace_finds_a_leader_that_was_listed_after_it_began` in `crates/tools/roundhouse/tests/operate/members.rs`.
