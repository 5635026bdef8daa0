# A move that begins beside a pending checkpoint can fill short disks

> Area: the log, disks and recovery. Status: open.

**How it showed.** An outside test of [the disks' room](../disk-room.md) loaded orders for four fleets on three nodes of 512 MiB with disks of about 120 MiB. Near 900,000 edges the graph left the exact method.
In four runs of seven, and in one of four with 0.4.0, checkpoints then failed for space for good. Twice the status was healthy meanwhile. Disks of 400 MiB held.

**Cause,** by the files and the code. The leader takes the new cells' checkpoints to replace the old cells' next one. On a short disk one is usually pending already, lands after the move is weighed, and stays throughout.
It also lets one keeper of three be short, even the one that must write the export.

**What a fix needs.** No move while a checkpoint is pending, and no excuse for the node that runs the old cell. It has not been tried.

**Test.** None yet.
