# After a loss of power, the configuration was as before `force-recovery`

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** The command had returned, and the cluster had acknowledged writes in the new generation. The power was cut, and the file, which was
on another file system than the data, had the old generation again. The changes of `add`, `drain` and `replace` could go back in the same way.

**Cause.** The new file was synced and renamed, but its folder was not synced.

**Fix.** It is.

**Cost.** One more sync for each change of the file.

**Test.** `the_folder_is_synced_once_the_file_has_its_name` in `tools/roundhouse/src/local/mod.rs`. It cuts no power, and sees only that the folder is opened after the rename.
