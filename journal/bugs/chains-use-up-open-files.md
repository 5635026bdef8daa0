# Checkpoint chains used up the open files

> Area: the log, disks and recovery. Status: fixed.

**Found by.** A tester of the log and the disks.

**How it showed.** With 200 graphs and a limit of 4,096, all nodes ran out, and the log stopped.

**Cause.** Every file of a chain stays open, and a chain's length depended only on its cell.

**Fix.** The cells that a node keeps share an eighth of its limit. A chain that outgrows its share by half starts anew, which also keeps it from the
length that counts as damage.

**Cost.** With many graphs and a low limit, checkpoints write more.

**Test.** `chains_keep_within_the_open_files_that_clients_leave` in `crates/testing/sim/tests/disks/increments.rs`.
