# An operator's copy of a log file made a node delete the original

> Area: the log, disks and recovery. Status: fixed.

**Found by.** A tester of the log and the disks.

**How it showed.** With `log-entries-…-old` beside it, a segment was unlinked at the next start.

**Cause.** The parser of names ignored what followed the last field, so the segment overrode itself. Other files of the log, and unfinished
checkpoints, were picked by prefix or suffix.

**Fix.** Each store takes a name for its own only if it would write that very name.

**Cost.** None.

**Test.** `an_operators_copies_are_neither_read_nor_removed_nor_renamed` in `crates/log/consensus/src/copy/files.rs`.
