# With text ids, removals cost subscribers ten times what insertions do

> Area: the gateway and keys. Status: open.

**Found by** a test of the fixes for slow subscribers. 0.4.0 has it too.

**How it showed.** Three nodes of 512 MiB had one core each, and 200 subscribers. 2,500 new pairs reached all in 1.1 s, and 2,500 removed ones in 10 to 15 s, with one node's CPU busy throughout.
When about 1,000 pairs were replaced each second, even fast subscribers got `gone`. With numbers as ids, 300 kept up. For one reader, `changes` with 320,000 removals took 11.4 s, and `pairs` of as many 0.8 s. No wrong pair was seen.

**Cause.** Not found. The suspect is `name_of` in the store, at an older batch for names that have since been deleted. It is [done again for each subscriber](slow-subscribers-stop-a-fast-one.md).

**What is left.** All of it. No fix has been tried, for want of time, and it has no test of its own. `subscribers_share_one_fetch_of_a_long_text`, which is expected to fail, shows only that the work is repeated.
