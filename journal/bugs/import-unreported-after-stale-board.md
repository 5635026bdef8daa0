# A graph that moved while the log had no leader never published again

> Area: the matching. Status: fixed.

**How it showed.** Seeds 13 and 183 of the simulation with `--growth`, and seed 90 with `--growth --tenants`.

**Cause.** With no leader, workers get a stale board with each graph's newest batch, and skip the reports up to that. An import's job has that very
batch, and the log was still waiting for its report.

**Fix.** Only reports before the newest batch are skipped. No release had the bug.

**Test.** CI sweeps those seeds.
