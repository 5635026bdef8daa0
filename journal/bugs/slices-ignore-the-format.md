# A checkpoint's slices were written in the wrong format during an upgrade

> Area: the log, disks and recovery. Status: fixed.

**Found by** the checker's story `upgrade`, with a made-up next release, in about half of its runs. No node could load the checkpoint, and the cluster never healed.

**Cause.** The head was written in its job's format, but the slices ran on threads that had not been told of it.

**Fix.** They run in the format of the job that the checkpoint follows.

**Test.** That story.
