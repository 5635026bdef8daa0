# A node whose computing hangs keeps its cell of betweenness

> Area: betweenness, and graphs that fail. Status: open. Summary: Betweenness has no result while a worker's computing hangs and its heartbeats go on

**Found by.** Reading the code, and then the simulation.

**How it shows.** All work on one node's other threads hung, while its event loop ran. A matching went on within 10 s. Betweenness had no result after 90 s. Nothing was lost.

**Cause.** A node counts the time in which a step wants the CPU and gets none, but only for a matching's steps. Those of betweenness run at a low priority, and are meant to wait. A step that hangs while it uses CPU cannot be told from a long one, in either measure.

**What was tried.** To count all steps changed nothing, as the leader heeds that only for graphs that have a job for every batch. With that lifted too, the test passed.
But `a_leader_that_loses_frames_hands_over_and_is_named` then took 23 s of its 20. And any node whose matching takes its cores would pass for starved, and begin a long job again elsewhere. So it was not kept.

**Tests.** `betweenness_goes_on_without_a_worker_whose_computing_hangs`, in the simulation, is expected to fail. `a_matching_goes_on_without_a_worker_whose_computing_hangs` passes.
