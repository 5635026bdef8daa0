# A claim's batch was never published, and it was answered for a later one

**How it showed.** A claim had the receipt `9,…` and the answer `{"batch": 12, "granted": true}`, and `matching?batch=9` gave 404. No outcome was wrong,
but the contract says that a claim's own batch is published. A tester found it, on real processes: under kills and slow nodes, and with no
fault at a round delay of 500 ms, for 17 of 63 claims beside two other busy graphs.

**Cause.** It is what [claim-judged-late](bug-claim-judged-late.md) left. If another graph ended the batch while this one had four jobs in flight, its claims got no job.
The graph took no requests until it could have one, and that job had the number of whatever batch was closing by then.

**Fix.** The end of a batch always gives a job to a graph that has claims in it, even if that is one beyond the cap on jobs or on results. While a graph is beyond
a cap, it is new claims that wait. So the ledger no longer has claims of a closed batch without a job, and the flag for that is gone.

Giving the old number to a job that begins later was the other way. But moves, backups and forced recovery all count on a job being closed by the entry that ends its batch.

**Cost.** A graph can have five jobs in flight in place of four, and one more readable result. The fifth holds the requests and the reservations that used to wait
without a job, and cells already cope with 256 under manual batches. Plain updates are no longer refused behind it. The ledger's format changed.

**Test.** The two tests of `claims` in the ledger that end in `still_judges_its_claims_in_their_own_batch`, and
`a_graphs_id_its_void_tickets_and_the_job_of_its_claims_outlast_a_move_and_a_reload`. Two of them used to ask for a 429 on an update behind such claims. They now ask that the claims' job has ended before it.
