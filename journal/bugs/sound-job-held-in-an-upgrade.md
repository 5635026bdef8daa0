# A long but sound job published nothing until the last node was upgraded

> Area: the log, disks and recovery. Status: fixed.

**Found by** a tester of the operator's tools.

**How it showed.** On five nodes of 28 MiB, four of them upgraded, a fleet with 230,000 loads got the capacity 1. That job takes about 600 rounds and 4 s.
There was no result in 40 s, and the status did not say why.

**Cause.** [The fix for stuck jobs](stuck-job-aborts-an-upgrade.md) held every job at its round 512. But the two programs differ only after 512 cuts in which nothing has moved.

**Fix.** The cell says when the next cut may bring that standstill (`Cell::is_stuck`), and the worker holds only then. It goes by the totals, so all cells say it in one round.
A held cell reports itself as failed, with a fixed text: a heartbeat of format 15 has no other place for it, and a leader of 0.2.0 shows it too.
A copy that began before the format rose replays a stuck job even if the format has risen since, as it may still have an old peer's message.

**Cost.** A held graph counts as halted, so manual batches close without it until it goes on.

**Test.** `only_a_stuck_job_waits_for_the_last_upgrade_and_the_status_says_so` in the simulation, whose nodes can now say that they know only format 15.
`a_long_job_that_moves_is_not_stuck` and `an_auction_of_format_15_that_stands_still_without_a_proof_is_ended` have the real auction. `Lockstep` checks that all cells agree.
