# A node that ended, once, and we do not know why

**Problem.** At 499b04a, CI failed once in `all_that_was_acknowledged_survives_a_stop_and_the_death_of_every_node`. All nodes had been
killed and started again, the cluster had become healthy, and every answer was right. Then one process was found to be gone. Its
messages were in a folder that CI does not keep. **The cause is not known.**

| guess | how it was tried | outcome |
|---|---|---|
| a race that shows on a busy machine | the test 627 times, beside heavy builds | all passed |
| one that needs a slow disk | the test over 300 times, with random stalls in syncs, reads, writes and renames | all passed |
| something in a full restart | 5,184 kills of all nodes on 3 and 9 nodes, with debug assertions | no node ended |
| a reloaded cell differs from its twin, which stops both | 900 runs of the test's workload, with random batches and reloads, comparing every letter | none differed |
| the killed process held its port or folder for over the 10 s that the new one waited | a frozen file system under a killed node | it did not hold the process up. The new one would also have printed an error, and CI showed none |

What is left is a panic, perhaps an assertion that only test builds have, or a signal from outside.

**What changed.** A node now waits for as long as a killed one is still ending (cdddf3b): that was a weakness, if not this one. The
tests hold a process by a handle instead of its id (d812f2b). And a test that finds a node gone prints its last messages (3edd90b), so the next
time will say why.
