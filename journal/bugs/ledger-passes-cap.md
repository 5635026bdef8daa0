# Under manual batches the log's nodes passed their cap, although every graph was empty

> Area: memory. Status: fixed in part.

**How it showed.** 1,300,000 small requests to 100 graphs, each sent to two gateways at once, made a ledger of 11.7 MB. All three nodes of 64 MiB peaked at 68.

**Cause.** A graph's trail names the entries that its relays must read, in runs of 24 bytes. Any request that was logged and not applied began a new run.
The caps on runs and on jobs were for each graph, and nothing capped the sum over 256.

**Fix.** Requests that were not applied are noted once for all graphs (`log/cluster-state/src/retention/skips.rs`), in at most 800 KiB, and end no run. Trails are kept encoded, at a byte or two
for a run. Once all together pass 1 MiB, runs bridge ever longer gaps, so they stop growing and no request is refused for them. The jobs that are kept for a replay have a cap for all graphs together.

**Cost.** The saved ledger's format has changed. Past about 600,000 single requests to many graphs in one manual batch, relays read entries that have nothing for them.
While checkpoints are held up, graphs with over 512 jobs since their last get 429 once all have 32,768.

With every cap reached at once the ledger still took 7.5 MiB, which was [more than its share](ledger-has-no-share.md).

**Test.** `log/cluster-state/tests/cluster_state/size.rs`.
