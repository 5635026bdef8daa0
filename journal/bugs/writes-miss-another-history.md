# Claims and writes did not notice that the cluster had gone back

**How it showed.** After all disks were put back, a client that had read batch 12 was granted a claim at batch 3, with no error.

**Cause.** Only reads were compared with what the client had seen, and only their answers named the history.

**Fix.** The answers to writes name it too, and a claim's has its result's fingerprint. An answer's batch must not be before the newest that the client
had seen when it first sent the request. A named producer is exempt from that, as it may repeat another run's request.

**What stays.** The first such write is applied, since the client learns from its answer. To refuse it, the log would have to be told the client's batch.

**Tests.** `test_claims_and_writes_raise_too_…` and `a_write_or_claim_that_lands_before_a_batch_…`.
