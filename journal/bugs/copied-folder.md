# `load --dir A` saved its rows in a copy of that folder

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** A stopped cluster's folder was copied, and the copy started. Writes to the original were acknowledged, and were
in the copy. And a copy that had not been started led to its running original.

**Cause.** `up` gave the copy the addresses of its original whenever that was stopped.

**Fix.** If the folder that had the addresses is still there and has them, the copy gets a block of its own, and a number that
makes its nodes strangers to the original's. The operator's commands do the same first. The clients refuse a `cluster.json` that
names the nodes of another folder, or addresses that another folder has claimed since, as a copy does that starts while its original is moved away.

**Cost.** The configuration has one more field, `copy`. A copy's clients need its new addresses.

**Test.** `test_a_copied_folder_and_its_original_never_get_each_others_updates` and the next in `python/tests/test_addresses.py`.
`a_folder_and_its_copy_never_share_an_address` replaces a test which asked that the two take turns on one address.
