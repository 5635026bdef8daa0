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
What is left on the loop is reading the views and sending. Lanes could read a view of their own node themselves.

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
A bundler that waits a millisecond while writes keep coming was not tried.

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
