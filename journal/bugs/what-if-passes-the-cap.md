# A long what-if, or a malformed list of claims, took a small node over its cap

> Area: memory. Status: fixed.

**How it showed.** In an outside test of the gateway, a what-if with `k=10000` and long text ids took a node of 24 MiB to 28 MiB, and a list of half a million zeros took 9 MiB before its 413.

**Cause.** The what-if held all its names and all its text at once. The list got a place for each item before it was counted.

**Fix.** The what-if names 256 edges at a time, and an answer of over 384 KiB goes to a temporary file, as does a long ranking by name. The list is counted first.
A download of `pairs?claimed=false` takes its page only once it has one of a few turns. 400 at once had added 20 to 24 MiB to one of three nodes, and now add 2. A lone node does not show it.
A ranking by name held all its names to sort them. It now sorts 1,024 ranks at a time, and names a long run of equal scores again for each such part.

**Cost.** Such a what-if gets 503 if the disk is full. At first a ranking did too, [which was mended](ranking-needs-the-disk.md). If 10,000 edges all tie, their names are fetched ten times.

**Tests.** `the_longest_what_if_with_the_longest_names_takes_less_memory_than_its_answer_has` and its three neighbours in `tools/roundhouse/tests/contract/bounds.rs`.
