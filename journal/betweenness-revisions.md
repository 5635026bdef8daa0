# Betweenness: work that follows the change

> Area: betweenness. Status: current. Summary: searching again only the pairs that a small batch can have affected, and cheaper new draws

**The problem.** A graph that is searched by pairs cost as much for one changed route as for its load. Every cell gathered the whole graph and searched all its pairs again.
[Even pairs](betweenness-even-pairs.md) had steadied the ranking after one change, but 100 changes still put 9 new names into the top 1,000 of `tiered`, and 19 into that of `small-world`.

Figures are single runs of `accuracy FAMILY --vertices 1000000 --own-nodes` on a very busy machine, with `--grid 4x5` unless they say otherwise.
[earlier-figures.md](earlier-figures.md#betweenness) has those for 3M vertices.

## What to keep

A lost cell replays alone, from its checkpoint and the messages that were sent to it. So whatever a job relies on must be in the checkpoint, or be sent again.

| option | verdict |
|---|---|
| Keep the gathered graph on every cell's disk, and in its checkpoint | About 110 MB for each of twenty cells at 3M vertices, in three copies. On paper |
| Keep it outside the checkpoint, and drop it at each one | Long jobs get a checkpoint each, and rounds would depend on when. On paper |
| Let each cell keep a slice of the finished lists, and send it to all in every job | 2 GB of messages a job, and a second way to bring lists up to date. On paper |
| Search across the cells, where the edges are stored | A round for each hop, or about 60 a job, and a second search to write. On paper |
| **Keep no graph, and let one cell gather it** | Chosen. Gathering is about half of a job, so on one of twenty cells it is 3%, and the code was there |

| for taking a pair's old shares back | |
|---|---|
| Store its paths | 50 to 100 bytes a pair, and without limit where paths tie. Three cells would have no room. On paper |
| **Search it in the old graph too** | 16 bytes a pair, and 12 for each vertex and edge. The solver's graph has both weights of a changed edge, and turns one or the other into a loop |

All of it takes the room of the regions, which such a graph does not have. It is kept only if it fits in 45% of what is free. New vertices take over ends of pairs by
chance, and a pair that loses an end is drawn again, so that every pair of the new graph is as likely. Pairs that stand for outgrown ones keep their weight.

## Which pairs to search again

One search from all changes at once gives each vertex its distance D to the nearest. A pair is *stale* if D(s) + D(t) is at most its own distance. That misses none.
We had expected few false alarms, from a trial that looked only at routes that became lighter. There are many, as s may be near one change and t near another.

| changes, with `--grid 2x4` | `tiered`, 204,000 pairs: stale / with a new distance | `small-world`, 86,000 pairs |
|--:|--:|--:|
| 100, six batches | 859–3,233 / 49–135 | 447–1,315 / 14–41 |
| 500 | 15,009 / 452 | 7,675 / 110 |
| 1,000 | 23,530 / 750 | 23,501 / 234 |
| 4,000 | 102,546 / 3,448 | 71,875 / 1,596 |

| against false alarms | verdict |
|---|---|
| **Search a stale pair once with both weights, and twice more only if its paths cross a change** | It halves the searches |
| For each change, list the smaller of the two sets of vertices whose paths can use it | In a small world with random weights both sets are often a fixed share of the graph. On paper |
| Keep a filter of the edges that each search saw | Kilobytes a pair. On paper |
| Several searches, each from changes that are equally central | It would carry revisions to several times as many changes. Not built |

| CPU-s, and new names in the top 1,000 | cold | 1 change | 100 changes |
|---|--:|--:|--:|
| `tiered`, before | 66 | 61, 0 | 55, 9 |
| with revisions alone, and two searches for each stale pair | 53 | 1.8, 0 | 2.4, 0–1 |
| `small-world`, before | 149 | 118, 2 | 100, 19 |
| with revisions alone | 108 | 3.3, 0 | 4.1–5.2, 0 |

The cold jobs do the same work before and after. They show the machine's noise.

**Limits.** A revision still reads the whole graph once, on one cell, while the others wait. So it saves far more CPU than time, and on three cells it costs a fifth of a cold job and not a twentieth.
New pairs are drawn if the changes pass a 32nd of one cell's edges, or if more pairs are stale than two cells have. The attempt is then lost, so it is made ever more rarely while it fails.
A new draw put 19 to 70 new names into the top 1,000 after 500 to 2,000 changes. Searching the retained ends again would remove the part of that which is chance, and is not built.
At the benchmark's 5,000 updates a second every job draws anew, as a sixth of the pairs really change.

## New draws

One cell's job on `tiered` with 3M vertices took 9.4 s: sorting the edges 0.8, setting the fringe aside 2.8, the line 0.8, and its 32,000 pairs 5.1.
A pair reads 35 pages, and its steps wait for memory. All but the pairs is the same work on every cell.

| change | gain by itself, on three cells |
|---|---|
| Cross hops of one weight without the heap, label no vertex that cannot be on a path, and cache the lesser arrays where there is room. These were timed together | `tiered-legs`, 300,000: from 148,000 pairs in 18.6 CPU-s to 171,000 in 10.8. `tiered`: from 479,000 in 29.8 to 614,000 in 25.3 |
| Give a search room for eight usual ones, and the graph the rest. Larger searches get a second turn | `tiered`, 440,000, nearly full: from 422,000 pairs in 23.5 to 509,000 in 22.4. Nothing on `small-world`, whose usual search is large |
| Try pairs before contraction if hubs have a 16th of all ends, and keep them from 40,000 up | `small-world`, 340,000, cold: from 19.0 CPU-s and 42 rounds to 11.3 and 17. Two of eight seeds of `tiered-legs` had searched a core in vain, for 30 CPU-s. From 80,000 up it was **a loss**, as the graph was gathered twice |
| Smaller pages for the old numbers of a reduced graph | Three streams had shared four slots, for 900,000 transfers and 0.85 s a cell at 3M. Not timed apart |

At 3M vertices a cold job still takes 0.79 of 0.1.0's CPU, against a target of 0.4. We had expected fewer pairs to close that gap. But with 320,000 in place of 640,000
it took 116 to 137 CPU-s in place of 150 to 165, in three runs, and lost up to 0.009 of its recall. So about 90 CPU-s, or half of 0.1.0's job, come before any pair, and only sharing that work could meet the target.
A load no longer searches any core in vain. Its first four jobs took 47, 65, 110 and 118 CPU-s.

Work is counted in steps and pages, so the pages that are saved become samples. The budgets stay as [they were cut](bugs/betweenness-slow-to-catch-up.md), since sources are no faster, and weighted steps hardly so.

| for loads, weighed on paper | why not |
|---|---|
| A rough result for a job that mostly adds edges, and a full one in a further job | A cell cannot know that a load goes on. Whoever waits for its last batch would get the rough result, and with manual batches no other |
| Only as many cells gather the graph as the budget counts | It saves a third of the CPU at 1M vertices and doubles the wait. At 3M it saves nothing |
| Each cell sorts a slice of the lists, and all get the result | Up to half of the CPU saved, for twice the bytes and ten more rounds |
