# `replace` made a private configuration readable by all

> Area: backups, the commands and Python. Status: fixed.

**Found by.** A tester of changes of members.

**How it showed.** A file of mode 0600 with a `seed` had 0644 afterwards.

**Cause.** The file was replaced by a new one with the default mode.

**Fix.** The new file is made private, and then given the owner and mode of the old.

**Cost.** None.

**Test.** `a_file_that_is_written_again_keeps_its_permissions` in `crates/tools/roundhouse/src/local/mod.rs`.
