# A folder of another format could be taken over if one read of its `identity` failed

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** By reading, while the format was raised. The ledger, the log's entries and the messages between nodes have all changed.

**Cause.** `claim` wrote `identity` anew after any error, and so gave the old files this program's number.

**Fix.** Only a file that is missing or damaged is written anew. A failed read ends the start. The folder's format is now 10, and the
version of the connections 5.

**Cost.** Format and protocol: an earlier folder is refused untouched, and an earlier node is turned away. Upgrade by a backup and a
restore.

**Test.** `a_folder_of_an_earlier_release_is_refused_with_advice_and_left_as_it_is` in `machine`.
