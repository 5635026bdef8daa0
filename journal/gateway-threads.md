# A gateway on many cores, and thousands of subscribers

> Area: speed and scale. Status: current. Summary: lookups and small writes on further threads, and thousands of subscribers

**Problem.** A gateway answered 24,000 lookups a second on its node's one loop, however many cores the node had. It held 160 subscribers to whole graphs, and each fetched every batch for itself.

The runs below had four cores that other work shared, at a load average of 25 to 90, which can halve a rate. The load generator ran on the same cores. Each figure is from one run.

## Lookups

Of the loop's time for a lookup, the kernel had 43%, the allocator and copying 17%, and the view a tenth. The rest was parsing, routing and formatting.

| option | why not, or why |
|---|---|
| Threads for the sockets only | It moves 43%, and so gains 1.8 times at most. Not built. |
| A runtime of many threads for the whole node | The log and the workers count on one thread between two awaits, and the simulation would no longer run what users do. |
| A second, faster path for lookups | Tokens, origins, bookmarks, headers and metrics would all be written twice. |
| **Lanes: threads that run the same routes, for lookups and small writes only** | Chosen. Those routes keep their state behind locks. All that a lane sends to a node leaves from the node's loop, so no handler and no connection ever runs in a lane. |

A connection moves to a lane only while sixteen requests are in hand, so a quiet node has no such thread. The simulation calls the routes without the server, and is as it was.

| 512 connections, three lanes | lookups a second | the node's loop, µs for each | the lanes, µs for each |
|---|--:|--:|--:|
| before | 10,200 | 76 | |
| without asking for a claim where a result has none | 10,800 | 65 | |
| and with lanes | 20,600 | 12.5 | 61 |
| release 0.3.0, in a calmer minute | 16,300 | 60 | |
| now, in the next, built with debug assertions | **40,500** | 10.7 | 53 |

The runs with lanes were short of cores. By the last row, the loop would be full at 93,000 a second on such cores, and eight lanes at 150,000. **Eight cores were not tried, and the target of 300,000 is missed.**
What is left on the loop is reading the views and sending.

### The views

With uneven lookups among 100,000 pairs, the loop took 20 µs for each, and so was full at 50,000 a second. Over half of that was unpacking the versions before the wanted one in its block, and a page of the index.
The runs of this part had three nodes and the generator on three cores, at a load average of 60 to 95, with 512 connections and two lanes. Their builds had no debug assertions.

| each change by itself, µs for a lookup | the gateway's loop | the lanes |
|---|--:|--:|
| before, two runs | 21.0; 17.0 | 43.5; 39.2 |
| **Versions are passed by their keys alone, and the index has entries of one size** | 9.1; 9.1 | 37.1; 35.9 |
| before, three runs in a busier minute, in turn with the next row | 21.7; 21.3; 20.2 | 47.3; 46.5; 48.9 |
| **and a lane reads the views of its own node itself** | 1.9; 2.2; 3.5 | 48.1; 52.4; 64.6 |

So the loop would now be full at 290,000 to 500,000 a second, and the lanes are the limit. Seven would serve about 140,000 on such cores. **The target of 300,000 is still missed, and eight cores were still not tried.**
A view on another node costs that node's loop about 9 µs, where it cost 16, and the gateway's loop 4.

The floor is three system calls for each lookup: a peek, a read and a write. They take about 12 µs here, and the target allows 26. Of a lane's time the kernel has a quarter, the allocator and copying a fifth,
and axum and `http` an eighth, and no function of ours has 2%. Each layer of axum copies all those within it, so checking origins and tokens outside the router should save a tenth. That was not built.
A cache of 1,000 blocks of each size in glibc, in place of 7, gave 54 and 36 µs for a lookup and a write in one run, which is within the noise.

**A first version starved clients.** The lanes took the server's own turns. Hundreds of connections then stood in that line, and the lobby's one queue had a single place in it. Of 512 writers, 145 got next to no answer
in five seconds, and the percentiles did not show it. The lanes now have turns of their own.

## Small writes

Writes to one graph that come at the same moment now share a call to the leader, as claims did. That and the lanes were not measured apart.

| 512 connections to one gateway | writes a second | the gateway's loop, µs for each | the leader's loop |
|---|--:|--:|--:|
| release 0.3.0 | 11,600 | 83 | 57 |
| now, built with debug assertions | **25,400** | 14 | 23 |
| the same beside 250 idle graphs | 23,900 | 17 | 28 |

The four cores were full. **The target of 150,000 is missed,** as it allows the leader 6 µs. Each entry costs every log node a sync, messages and openraft's work, and holds 64 requests at most.

The profile then showed calls of a few writes, and entries of about 24. A quarter of the gateway's loop was sending those calls. Now a call has up to 64 writes, and **while three calls are under way, the next gathers for a millisecond.**
A pause after every call would have slowed a client that waits for each receipt. These are three runs of each in turn, as for the views.

| µs for a write, 512 connections | all nodes | the leader's loop | the gateway's loop | the lanes | context switches |
|---|--:|--:|--:|--:|--:|
| before | 125; 116; 130 | 28; 24; 29 | 17; 15; 18 | 51; 50; 53 | 1.9; 1.7; 2.0 |
| now | 86; 87; 82 | 16; 17; 14 | 9; 9; 9 | 39; 41; 38 | 1.3; 1.2; 1.2 |

With one connection the median receipt took 1.3 ms before and after, and with eight 1.9 to 2.2. At these rates of 18,000 a second the entries are still not full, so a higher rate should cost less for each.
As measured, the leader's loop would be full at 65,000. **The target is still missed.** Its profile is flat: each request is decoded twice, judged twice, and has a task's state and a channel of its own.
Judging and saving a call's requests as one would take that away, and an entry cannot have over 64 without a new format.

## Subscribers

The first subscriber to want a batch's changes fetches them, and the text is kept for the others. A long text is not shared, so a bulk load costs what it did.

Beyond the usual streams, subscribers are a *crowd*. They have the small tasks of [followers](followers.md), and take turns for snapshots and long texts.
Writing each batch to each of them would fill the loop, so a member rests between writes, and is then sent several batches at once. That keeps the loop to 20,000 writes a second.

| 100 pairs change every 0.1 s | admitted | MB/s sent | the gateway's loop, cores | all nodes |
|---|--:|--:|--:|--:|
| before, 500 ask | 160 | 4.9 | 0.64 | 1.30 |
| with shared changes, 500 ask | 500 | 14.6 | 0.49 | 1.13 |
| the same, 5,000 ask | 5,000 | 48.4 | 0.66 | 1.13 |
| with the `batch` event shared too, 500 ask | 500 | 10.6 | 0.50 | 1.35 |
| the same, 5,000 ask | 5,000 | 89.6 | 0.67 | 1.40 |

At first each subscriber formatted its own `batch` event, and 5,000 fell behind: each got a third of the bytes that one of 500 did. Now it gets 85% in the first five seconds, which include connecting.
The last two rows were built with debug assertions, and had fewer batches. No longer run was made.
