# Right after a forced recovery, a full cluster took inserts for which it had no room

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** In the ledger alone. A graph adopted a checkpoint that took three quarters of the room, and before its first result it or another graph was given as much again.

**Cause.** Room is given out by what the cells last reported, and the log had never heard of that checkpoint.

**Fix.** Until its cells have said what they need, no graph on their nodes takes inserts, and none moves to another grid. They say so with their first result. While a manual batch
stays open there is none, so a refused insert has them weigh it.

One checkpoint that cannot be loaded must not stop all graphs. So nobody waits for a graph that has halted, and one is stranded if a cell's node has been up for a minute and no node has a sound file of it.

A reader found two more waits without an end, both while a manual batch stayed open: for a graph of which one cell found no node with room, and for one that kept failing, as only a job could halt it.
From format 18 nobody waits for the first, whose cells with a node have been measured, and the second halts without a job.

An adoption still did not ask whether the checkpoint fits. [That was mended later](adopted-checkpoint-passes-the-cap.md).

**Cost.** Such inserts get 429 for as long as the slowest of those graphs takes to load and run one job. The ledger has one more flag for each graph.

**Test.** `a_graph_gets_no_room_that_its_adopted_checkpoint_has_taken` and the four after it, in `log/cluster-state/tests/cluster_state/adoption.rs`; `other_graphs_take_inserts_again_…` in `sim/tests/adopted`.
