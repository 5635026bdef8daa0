# Carrying a slow graph's updates to the end of the log

> Area: the log and its batches. Status: current. Summary: cutting the log past the updates that a long job still needs

**The problem.** All graphs share one log, which is cut only at its head. One update of a graph whose job takes many minutes held all that came after it,
and at the log's limit [every graph got 429](bugs/long-job-fills-the-log.md). So betweenness could stop the matching.

| option, weighed on paper | why not |
|---|---|
| refuse only the slow graph, or save its cells before their search | it is the others' writes that fill the log, and one update is enough to hold it |
| keep the slow graph's updates in the cluster state | they may be hundreds of megabytes, and a log node may have 64 MB |
| a file for each graph beside the log | a second thing to sync, scrub, mend and send to a new log node |
| let the relays keep them | a relay that is lost has to be fed again |
| save the requests again, as new ones | they would get new places among the closes, and all that names an entry would have to follow |
| **copy them into new entries that apply nothing** | chosen |

**The design.** A copy is an ordinary entry, so consensus is unchanged. Updates keep their first entry's index everywhere. The cluster state maps ranges of indexes to
the entries that now hold them, and the feed, a salvage and a forced recovery look there. The leader begins when the log has a quarter of its usual limit to gain,
or 50,000 entries, which is before a long log spaces out the matching's batches. A pass copies at most as much as it frees.
Slow graphs together may fill a quarter of the log. Beyond that their own writes get 429 while a job runs.

| beside a job that does not end | before | now |
|---|--:|--:|
| the cluster state alone, 16 MiB a second to the matching | refused after 4 GiB | never, in 4.7 GiB |
| three simulated nodes with a log of 1 MiB | refused once it is full | never, in several times as much |

Three things would have been wrong, and were found by reading. A run in a trail bridges other graphs' entries, so a carrier has to end it. Fences were forgotten at the cut,
and must now last as long as carried updates. And a feed must take the ranges from the same state as its marks, since a later carrier leaves out what a checkpoint has replaced.

Few simulated jobs last 30 s. So the sweeps were also run with a throwaway build that carries every graph's updates at every cut point, five entries at a time.
All 152 seeds passed, with moves, deadlines, lost nodes and failing disks.

**What it leaves.** A job counts as long only after 30 s, so a graph that fills most of a small log before that still holds the others up.
The cost of a pass on real disks has not been measured.

## Any graph, for any reason

At first a matching was never carried, as it is usually the one that fills the log. Then one that had lost its workers [stopped all others](bugs/lost-graph-stops-all.md).
A list of reasons would have missed the next one, so the rule now asks for none. At five eighths of the log's limit, whichever graph keeps the log from being cut is carried.

| how much a stuck graph may have, weighed on paper | |
|---|---|
| a quarter, once its job is 30 s old | a checkpoint can be stuck while jobs end, and a small log fills sooner |
| a fixed half | two stuck graphs leave nothing |
| all of it, with the others on top | the disk would need 2.5 times the limit |
| **two thirds of what the others leave** | chosen: some is always left. At worst a pass copies four times what it frees |

Carriers no longer count against the limit, or the others would be refused during each pass. So the disk may hold the limit and the carriers.
Two smaller ways to hold others up went too. The only matching no longer keeps batches from closing once its job is 30 s old, and a graph with many jobs behind its checkpoint spaces out only its own.
