# One disk from another cluster, or from before a fresh start, replaced everybody's data

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** Node 0 of three was started on a foreign log with a higher term. It won the election, and overwrote both sound logs.

**Cause.** Only `identity` said whose a folder was. It is written anew if it is damaged, and is the same after a fresh start. No entry, cut
or checkpoint named its history.

**Fix.** The founding draws a number. Later entries, the term, the ledger and the checkpoints' names carry it, and entries also the cluster's
fingerprint. A node that starts compares its own with the others'. If a majority has another, it sets its log aside and starts empty; with
no majority all wait. Foreign checkpoints are never read.

**Cost.** Format and protocol: about 25 bytes for each entry. A worker checks its checkpoints only once it has a board. Foreign files stay
until an operator removes them.

**Test.** `one_foreign_disk_or_some_of_its_files_cost_the_others_nothing` and `a_foreign_log_is_set_aside_and_not_removed` in `sim`.
