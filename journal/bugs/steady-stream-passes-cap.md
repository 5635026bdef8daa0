# A steady stream and two abandoned downloads took a node of 64 MiB past its cap

> Area: memory. Status: fixed.

**How it showed.** Pairs came and went at 300,000 updates a second, in a graph that was never full. Two clients began to download the pairs, and hung up. The node had 2.6 GB of open files.

**Cause.** A view keeps a minute or two of changes on disk, so its size follows the rate. Its index took 1% of that in memory, for which no room was reserved.
A download pins an old view with its own index, and a pin went only with the next download.

**Fix.** The index is a tree that lies in the view's own files. Only its roots are in memory: at most 63 entries for each level. A timer drops a pin when its lease ends.

**Cost.** A lookup reads one or two more pages in each large run. Checkpoints are as they were.

**Test.** `a_large_view_takes_next_to_no_memory_and_finds_every_key` in `node/store/tests/history.rs`, and `a_pin_goes_even_if_nobody_reads_again` in `node/worker/src/pins.rs`.
