# A folder from a copy of the cluster overruled the original's logs

> Area: the log, disks and recovery. Status: fixed in part.

**Found by.** A tester of the core.

**How it showed.** A node was given its folder from a copy that had run. Its log won, and acknowledged updates were lost. A salvage mixed the two too.

**Cause.** The number `copy` kept the two apart on the network only. Their files carry the same fingerprint and history.

**Fix.** Each data folder lists the clusters that it is sound for. Copying adds the copy, and a start strikes out all others. A node and a salvage
refuse a folder that does not list their cluster. Putting `copy` into the fingerprint would have made every copy refuse its own files.

**Folders without a list.** Those last ran under 0.2.0 or earlier. `up` and `salvage` see all folders, so they now hold each such one against the others, and refuse it in two cases.

- Its log and another have different entries in a place that both prove committed, in one generation.
- Most others have a list, and its format is older than 16. A later one has only lost its list, and is used.

The second rule was first rejected, as the last node of a rolling upgrade from 0.2.0 looks the same. That upgrade now stops all nodes, and `up` gives all folders their lists before it starts any.
A node does not make the check itself, as the last of several to start would then fail it. Only `up` makes copies. An empty file `owners` overrules both rules.
Under the second rule, one folder that is behind the others [is set aside](old-disk-stops-up.md).

**Cost.** One small file, and the first `up` after 0.2.0 reads each log a few times more.

**What is left.** A mix of folders that all last ran under 0.2.0, whose logs do not contradict each other: the original has not run since it was copied, the logs are cut past each other, or the stranger has no log.
The comparison was run on the first case, and finds nothing. Nothing can: the same bytes are left by one cluster whose other disks are old copies. Single files that are carried over are not noticed either.

**Tests.** `the_folder_of_a_copy_…` and the three after them in `crates/tools/roundhouse/tests/operate/members.rs`. `so_is_one_whose_log_contradicts_no_other_…` is expected to fail.
They imitate 0.2.0 by the list and the format, with today's logs. The fixtures of 0.1.0 and 0.2.0 show that sound folders pass.
