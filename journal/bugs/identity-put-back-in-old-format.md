# A removed `identity` file came back with an older format

> Area: the log, disks and recovery. Status: fixed.

**Found by.** A tester of the operator's tools.

**How it showed.** The file was removed while a node of format 16 ran. Release 0.2.0 then started on that folder and hung, where it should have refused it.

**Cause.** The node put the file back with the oldest format that it can run.

**Fix.** The folder remembers the format that the file named.

**Cost.** None.

**Test.** `an_identity_comes_back_with_its_format_also_after_a_restart` (`node/linux/src/folder/restore.rs`).
