# CI ran none of the five large models of the log's recovery

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** They were ignored, as the largest took over 4 GB each on one core, and had not ended after five minutes of CPU. The model of five voters had no case that must fail.

**Fix.** They search depth first on all cores, skip steps that change nothing, and hash a log in one piece. CI runs them beside its builds, on idle cores. `one_of_five_voters_cannot_leave_in_one_entry` shows that the model of five can lose.

| model | millions of states | CPU, s | memory, MiB |
|---|--:|--:|--:|
| a follower leaves | 23.2 | 286 | 303 |
| the leader leaves | 24.5 | 370 | 304 |
| a vote is lent | 8.5 | 156 | 158 |
| more faults | 14.7 | 177 | 166 |
| one of five leaves | 6.1 | 99 | 81 |

Each ran once, on three busy cores. What each of the three changes gains by itself was not measured.

**What is left.** The model of five voters has no appends besides the changes of members.
