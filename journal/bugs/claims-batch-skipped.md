# A claim's batch was never published, and it was answered for a later one

> Area: requests and claims. Status: fixed.

**How it showed.** A claim had the receipt `9,…` and the answer `{"batch": 12, "granted": true}`, and `matching?batch=9` gave 404. No outcome was wrong,
but the contract says that a claim's own batch is published. A tester found it, on real processes: under kills and slow nodes, and with no
fault at a round delay of 500 ms, for 17 of 63 claims beside two other busy graphs.

**Cause.** It is what [claim-judged-late](claim-judged-late.md) left. If another graph ended the batch while this one had four jobs in flight, its claims got no job.
The graph took no requests until it could have one, and that job had the number of whatever batch was closing by then.

**Fix.** A graph takes claims only while it has a place for one more job and result, and the end of their batch always gives it that job.
So the ledger no longer has claims of a closed batch without a job, and the flag for that is gone.

Giving the old number to a job that begins later was another way. But moves, backups and forced recovery all count on a job being closed by the entry that ends its batch.
At first we let the claims' job go one beyond the cap. A tester then showed that a graph with steady claims never came back under it: claims took 5.4 s and not 1.7, and a backup never ended.

**Cost.** Claims get 429 as soon as their graph has four jobs in flight, and not only once another graph has ended their batch. Plain updates are no longer refused behind them. The ledger's format changed.

**Test.** `a_graph_that_is_far_behind_holds_up_no_other_…` and the one after it in `log/cluster-state/tests/cluster_state/claims.rs`, and
`a_graphs_id_its_void_tickets_and_the_job_of_its_claims_outlast_a_move_and_a_reload`. Two of them used to ask for a 429 on an update behind such claims. They now ask that the claims' job has ended before it.
