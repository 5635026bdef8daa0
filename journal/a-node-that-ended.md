# A node that ended only in CI

> Area: testing and measuring. Status: current. Summary: a failure in CI that looked like a rare race

**Problem.** CI failed twice, at 499b04a and at 59b03c1, in `all_that_was_acknowledged_survives_a_stop_and_the_death_of_every_node`.
All nodes had been killed and started again. The first time, the cluster healed, every answer was right, and then a process was found to be
gone. The second time, it never became healthy. The nodes' messages were in a folder that CI does not keep.

**The wrong guess** was that it was a rare race. After the first failure we spent hours on that:

| guess | how it was tried | outcome |
|---|---|---|
| a race that shows on a busy machine | the test 627 times, beside heavy builds | all passed |
| one that needs a slow disk | the test over 300 times, with random stalls in syncs, reads, writes and renames | all passed |
| something in a full restart | 5,184 kills of all nodes on 3 and 9 nodes, with debug assertions | no node ended |
| a reloaded cell differs from its twin, which stops both | 900 runs of the test's workload, with random batches and reloads | no letter differed |
| the killed process held its port or folder for over 10 s | a frozen file system under a killed node | it did not hold the process up |

**How it was found.** Two failures in two runs there, and none in a thousand here, is no race: the surroundings had to differ. The
times of the tests' address claims showed that the cluster was the one with nine nodes. Only that one has nodes that are just
workers, and only this test starts such a node from its `command`, outside `up`. One line runs only in such a node and depends on
who started it: it asks whether the node leads its own session, to lower that session's priority.

**Cause.** A process whose session began outside its namespace, or with the first process of the machine, has the session id 0.
That is how CI runs, and how many containers do. The `getsid` of rustix 1.1.7 assumes that it is never 0: it panics in a test
build, and is undefined in a release build. A shell always has a real session, and `up` gives each node one, so we never met it.
Under `unshare --pid --fork` all six workers died at once, in every run.

**What changed.** The node calls the C library's `getsid`. `a_command_runs_in_a_container` fails without that. Any test of a real
cluster that fails now prints each node's last error; the first version of that printed it for only one kind of failure, and so
missed the second. The hunt for the race also left one real gain: a node waits for as long as a killed one is still ending
(cdddf3b).

**What we learnt.** When repeats do not show a failure, vary the surroundings before the timing. To run all checks as a container would:
`sudo unshare --pid --fork --mount-proc .ci/run`.
