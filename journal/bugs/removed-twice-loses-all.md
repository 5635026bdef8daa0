# A lone node whose folder was removed twice stopped, and so lost everything

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** An outside test of [the fix](late-mount-overwrites-the-log.md) removed a node's folder again while that was being put back. The node ended with status 78, and started again with 0 of 1,000 edges. So it did after `rm -rf DIR; mkdir DIR`. Release 0.4.0 kept all in both cases.

**Cause.** A folder that had gone again was taken for one that had been swapped, and so was any new folder above. And a displaced node ended without asking whether its files still had names.

**Fix.** Putting back begins again when something goes missing meanwhile, and ends only once all is in place. A new folder above is taken if the old one has no name any more; if it has, it was moved or mounted over.
The new one need not be empty, as the machine's other nodes may have come back first. A node whose place is really taken first copies its nameless files to `node-ID.rescued`.
`up` now refuses before it makes the folder of a removed cluster, or the old nodes would fill that.

That first fix still kept nothing if the folder above stayed away for half a second. Now the copy goes beside the highest folder that is gone, as `DIR.rescued-CLUSTER/node-ID`, with the configuration if that is gone too.
To wait for the folder instead, as 0.4.0 did, was rejected on paper: the process would be the only copy, and hold its ports against a cluster that has been moved.

**Cost.** A copy may be left that nobody wants, as when a running cluster is deleted on purpose. Nothing is kept if the node may not write there, or is ended before it notices. Keys and tokens are not kept.

**Tests.** `a_running_cluster_whose_folder_is_removed_can_be_started_on_what_it_leaves`, `the_nodes_of_a_folder_that_stays_away_are_kept_together_beside_it`, `a_folder_that_is_removed_again_while_it_is_put_back_comes_back` and its two neighbours in `node/linux/src/folder/restore.rs`, and `up_does_not_take_the_nodes_of_a_folder_that_was_there_before` in `tools/roundhouse/tests/operate/slips.rs`.
