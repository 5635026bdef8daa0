# A node of 24 MiB passed its cap with a heap of 8

> Area: memory. Status: open.

**Found by** the checker's story `full` on the smallest node, which failed in 5 of 32 runs with the dev profile's program, by up to 1.1 MiB.

**Cause.** Up to 18 MiB were the program's own pages. Over 4 MiB of them can be mapped between two glances, and [the last margin](code-returns-between-looks.md) was 2.5.

**Fix, in part.** The margin is half of the mapped code, if that is more. The story then passed 96 of 96 runs, with a peak of 23.5 MiB.
A script that read the nodes' sizes every few milliseconds still saw up to 26.4 MiB for a moment. Those pages are a cache that the kernel may drop. Neither 0.4.0 nor a release build was measured so.

**Test.** `code_goes_between_two_looks_only_at_the_very_cap`, and the story. What is left has none.

An outside test later saw nodes of 32 MiB at 32.1 to 32.6, in 3 of about 40 runs in which most pairs were outbid. The cause of that was not looked into.

As the program grew, the story failed again, in 1 of 48 runs. With a margin of three quarters, none of 48 did: the greatest peak was 22.5 MiB for 24.9, and the median 20.0 for 20.9. The further unmapping was not timed.
