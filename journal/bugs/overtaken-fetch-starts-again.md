# The fetch of a large chain began again whenever a newer checkpoint became stable

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** On twelve machines, replicas that had fallen behind began their fetches 36 times. A chain of 1 to 2 GB came at about 80 MB a second.

**Cause.** The fetch belonged to the copy of the cell, which is stopped when it is behind the stable checkpoint. A source also dropped the files after 2 s without a request, and another source meant starting again.
Where the node's own loop fetched the chain, that loop fetched no other cell's pending checkpoint meanwhile.

**Fix.** The fetch of a stable checkpoint has a task of its own, one for each cell. The next one takes only the segments that have been added since. A source waits 10 s in the middle of a long file,
and another source with a chain of the same length goes on from where that stopped. While a node lacks a large chain, no checkpoint is ordered early.

**Cost.** A source keeps a chain for up to 10 s after its asker has died. A chain that has been replaced entirely during its fetch is still fetched again.

**Test.** `a_fetch_keeps_what_it_has_when_newer_checkpoints_overtake_it`, in the simulation. A far node fetches 8.9 MB once while newer checkpoints become stable, and then 1.7 and 0.5 MB. It used to begin twice. No test covers the change of source.
