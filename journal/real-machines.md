# Power loss on real machines

> Area: testing and measuring. Status: current. Summary: power loss on real machines

**Problem.** Killing a process keeps the page cache, so no test on one machine shows whether we sync what we must. The simulation drops
unsynced writes, but only on our own model of a disk.

**The trial.** Nine one-core virtual machines ran one node each (twins on, a checkpoint every 2 MiB of log). A tenth ran
the outside checker's clients for seven minutes:

```sh
roundhouse node --config config.json --dir /data --id N            # on each machine
roundhouse-check record --gateways a:7400,b:7400,c:7400 --seconds 430 --seed 8 --record run.jsonl
roundhouse-check judge run.jsonl
```

Meanwhile, in this order: power loss on one worker; on the first leader of the log; on five machines, two of them log nodes; on all
nine; a partition of three against six; a one-way partition; power loss on all nine again; a worker destroyed and replaced by an empty
machine; the same for a log node; and power loss on all nine once more.

| commit | log store | saved writes | saved after an unknown outcome | reads | batches | rules broken |
|---|---|--:|--:|--:|--:|--:|
| a9b623b | raft-engine | 83,445 | 158 | 73,143 | 3,401 | none |
| 0464094 | our segment files | 84,862 | 192 | 74,221 | 3,492 | none |
| 264af79 | the same, with `routes` loaded too, and seed 9 | 71,773 | 164 | 58,592 | 3,023 | none |

In the first trial the last power loss came after the load had ended, because replacing a machine took longer than we had allowed.
The second trial had it under load, and one more besides. We repeated the trial because the log's store had changed, which is the
very code that it tests. The third is the second's faults again, on the finished code but for one later fix to how room is
counted.

**Not covered.** These disks drop unsynced writes whole, and never tear a block. Torn writes are left to the simulation.
