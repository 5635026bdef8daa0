# While a job of betweenness runs for many minutes, other graphs' writes get 429

> Area: betweenness, and graphs that fail. Status: fixed.

**How it showed.** By reading, and then in the ledger alone: beside one job that does not end, the matching is refused after 4 GiB of writes.

**Cause.** All graphs share one log, which is cut only at its head. An update holds it until the job that applies it has been saved, so it has to
last for two jobs. At 500,000 updates a second with large ids, 4 GiB last about seven minutes. A sampled job is limited to some tens of CPU-seconds a cell.
So it takes an exact job on millions of edges among 4,096 vertices, cells that are starved of CPU, or a low `log_bytes_max`. Nothing is lost,
and writes go on when the job is saved.

**Fix.** The leader [copies the slow graph's updates to the log's end](../carried-updates.md). At first the refusal only named the graph, and these were weighed on paper:

| option | why not |
|---|---|
| No cap while the job still runs | A node does not know how much disk is free. A full disk takes no checkpoint either, so the wait would become a deadlock. |
| Refuse only the slow graph | It is the others' writes that fill the log. One saved update is enough to hold it. |
| Save the cells before their search | It frees the job's own updates, but not one that arrives a moment later. |
| Cut the search short | The result would depend on timing, against P6, and up to 4,096 vertices it has to be exact. |
| Copy the slow graph's updates to the log's end, or keep a log for each graph | Either would mend it. Both change how every relay is fed and every log node is restored, which is more risk to saved data than this wait is worth. |

**Cost.** A slow graph's own writes wait sooner, at a quarter of the log.

**Test.** `a_long_job_holds_back_only_the_writes_of_its_own_graph` in the simulation, and `log/cluster-state/tests/cluster_state/carry.rs`.

**Three holes in the first fix.** Each has a test in that file, which failed before.

| what happened | cause | fix |
|---|---|---|
| Nothing was carried under manual batches. | "Slow" was taken to mean that a graph skips batches, and there none does. | It now means that the contract allows its results over 30 s. |
| In a move, all graphs got 429 for about 30 s. | The old layout ended the long job, and passed on its result but not its timing. So the new one did not count as slow. | Both layouts [share one state of the graph](../graphs-and-layouts.md). |
| In a move, the graph's own writes waited for minutes with the log under its allowance. | Both layouts had a copy of its share of the log, and the two were added up. | The same. |
