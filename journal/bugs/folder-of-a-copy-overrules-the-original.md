# A folder from a copy of the cluster overruled the original's logs

> Area: the log, disks and recovery. Status: fixed in part.

**Found by.** A tester of the core.

**How it showed.** A node was given its folder from a copy that had run. Its log won, and acknowledged updates were lost. A salvage mixed the two too.

**Cause.** The number `copy` kept the two apart on the network only. Their files carry the same fingerprint and history.

**Fix.** Each data folder lists the clusters that it is sound for. Copying adds the copy, and a start strikes out all others. A node and a salvage
refuse a folder that does not list their cluster. Putting `copy` into the fingerprint would have made every copy refuse its own files.

**Cost.** One small file. Folders that last ran under 0.2.0 have no list, and single files that are carried over are not noticed.

| to notice those of 0.2.0 | why not |
|---|---|
| set a folder without a list aside if most others have one | the last node of every rolling upgrade from 0.2.0 is just that, and would lose its log and checkpoints |
| do so only once the others have left format 15 | the copy's log wins while there is no leader, and the logs' reports have no format. It also passes once it has been started, as that writes its list |

By reading, [timelines](../timelines.md) now have such a log outvoted once the original has run under 0.4.0 or later. What is left is a mix of folders that all last ran under 0.2.0. None of those has a list, so neither rule above would apply.
Their logs could be compared by the checksums of their entries, as far as they overlap. That has not been tried.

**Test.** `the_folder_of_a_copy_that_has_run_is_refused_by_the_original_and_by_its_salvage` in `crates/tools/roundhouse/tests/operate/members.rs`.

The test `the_folder_of_a_copy_is_refused_although_it_lists_no_owners` shows what remains of this among [the known issues](../../docs/known-issues.md).
