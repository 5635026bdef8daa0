# Nodes of 24 and 32 MiB passed their caps, even with a graph of 100 edges

> Area: memory. Status: fixed.

**How it showed.** Thirty bodies of 1 MiB took an almost empty node past 24 MiB. The checker's `full --nodes 1 --seed 1665 -- --memory 24MiB` peaked at
25.1 MiB with the dev profile, and `cornered --nodes 3 --seconds 10 --seed 1666 -- --memory 32MiB` at 32.1.

**Cause.** Such a node's heap is under 9 MiB. The rest was the program's own file: Linux maps 64 KiB or more around each page that is touched, and more
for a copy that has just been written. Starting alone came to 22 MiB. Unmapping the code near the cap was not enough, since one request brought several MiB
back, and the allocator looked only when it gave out large blocks.

**Fix.** Within 20 MiB of its cap, which for the smallest is from the start, a node cuts the mapping into pieces of 16 KiB, beyond which Linux maps nothing.
Within 5 MiB it unmaps the code. The allocator also looks after every 2,048 small blocks. The two runs now peak at about 19.5 and 27 MiB.

**Cost.** No room. Such a node takes more page faults, and about 2,300 mappings, which are half a MiB in the kernel.

**Test.** `the_smallest_full_node_takes_deletes_and_then_inserts_within_its_cap` in `crates/tools/roundhouse/tests/promises.rs`, which is the first of those runs.
