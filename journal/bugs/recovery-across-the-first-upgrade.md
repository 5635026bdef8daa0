# A forced recovery on log disks from before the upgrade from 0.1.0 strands a graph

> Area: the log, disks and recovery. Status: open.

**How it showed.** An outside test of the operator's tools upgraded the folders of 0.1.0's grid, wrote to them, put the log nodes' old folders back, and forced a recovery.
The workers' newer checkpoints went into the quarantine. One graph then had no checkpoint, and answered 503 and 429. `salvage` of the same folders, run before, found it whole. The folders of 0.2.0 to 0.4.0 pass.

**Cause.** Not established. The recovery does not adopt what was saved after the conversion, and the graph's old checkpoint is gone by then.

**Test.** None yet.
