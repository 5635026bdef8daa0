# A cluster of one that was put back from an old copy gave one batch two results

**How it showed.** The folder was copied, the node ran on, and the copy was put back. Batch 3 got a second digest.

**Cause.** A lone node has nobody to ask how far it had come.

**Fix.** In part. The node counts its starts in its folder and in a file beside it. If the folder is behind, it writes the next generation
into its configuration, as `force-recovery` would. A folder that is merely moved is never behind. A copy made since the last start, or a
snapshot of both, cannot be told from a restart; the manual says to force a recovery then.

**Cost.** One small file beside the folder, and three syncs at each start of a lone node.

**Test.** `a_lone_node_uses_no_batch_again_on_an_old_copy_and_goes_on_as_usual_on_a_fresh_one` in `roundhouse`.
