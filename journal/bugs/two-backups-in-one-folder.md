# Two backups into one folder both succeeded, and it did not restore

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** A backup stalled, a second one finished in the same folder, and the first then overwrote its later parts and
its manifest. Nor did a backup ever look at what it had stored: that of a `degree` graph had some edges twice.

**Cause.** The place was seen to be free only at the start, and every file was a plain overwrite.

**Fix.** Only the command that creates `backup.begun` uses the plain names for its parts. Any other puts a random run into them.
The manifest is created only if there is none, and says whose parts count. A command that fails removes its own. Before the
manifest is written, the parts are read back, and must give the cluster's count of edges and digest. An edge is written by the
first cell that hears of it.

**Cost.** A backup reads all that it wrote once more. One that has a run is of format 2, which earlier versions refuse. A killed
backup's parts are no longer overwritten by the next. On a store that ignores
`If-None-Match`, which is tried out, every backup has a run.

**On such a store,** two that ended within one round trip still both succeeded, as backups that were started together on rclone's server showed. They now pass
a splitter of two files first, so at most one of two writes its manifest. That costs a second, both may fail if one comes a second after the other, and a kill
within it leaves a file that the next backup names. Waiting and reading the manifest back would have been simpler, but safe only while no request is late.

**Test.** `test_of_two_backups_into_one_folder_one_stands`, and the two after it, in `python/tests/test_whole_backups.py`. `test_of_backups_that_end_together_…` in `test_backups.py`.
