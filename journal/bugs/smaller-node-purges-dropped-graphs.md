# Less memory on one node purged all dropped graphs

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** A node of 4 GiB had 270 graphs, of which three were dropped. After `up --memory 2GiB` those were gone for good. Each later drop was purged at once too, so `undrop` could bring nothing back.

**Cause.** The cap on graphs follows the smallest log node or gateway, so it can now fall. The leader purged dropped graphs whenever all graphs together were over it.

**Fix.** Only a creation adds to that number. So the entry that creates a graph purges one if it must, and nothing else looks at the count.

**Test.** `a_cap_that_falls_purges_no_dropped_graph`.
