# A move of a betweenness graph fills the disks

> Area: the log, disks and recovery. Status: open. Summary: The files of a job of betweenness are not counted when its graph moves or grows

**Found by.** An outside test of [the disks' room](../disk-room.md).

**How it showed.** A grid of 110,000 edges moved from one cell to three, on disks of 50 MiB. The new cells' first job failed for space for ever, and deletes got 429.

**Cause.** A graph of several cells is searched on disk, at up to 150 bytes for every edge on each worker. The leader knows only what the temporary files took at the moment, which is nothing before the move and between jobs.

**What was tried.** Neither try got the same load through, so neither was kept.

| charge | outcome |
|---|---|
| 150 bytes an edge on each worker of a graph of several cells, and in the weighing of a move | The graph stayed on one cell and got 507 at 150,000 edges. That cell then failed for space in the job of the deletes. |
| the same for a lone cell, and as much again for its view | 507 at 90,000 edges, with 31 MiB free. Amid the deletes the cell failed on one node after another, in a replay of the jobs since its checkpoint. |

The second is probably [the scores of old results](old-scores-outgrow-temporary-files.md), which grow with the number of jobs and not with the edges. A fix would have to count both.

**Test.** `a_lattice_of_betweenness_that_has_filled_the_disks_can_be_deleted`, in the simulation, is expected to fail. It checks that the result comes once the disks are enlarged, so space is the cause.
It was ignored at first, and did not fail when it was run, as it never asked for the deletes' result.
On disks of 4 to 12 MiB the load gets 507 at 10,000 to 28,000 edges and is published on one cell, but the deletes then have no result. On 24 MiB they have. So it takes no move.
