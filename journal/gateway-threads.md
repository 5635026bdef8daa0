# A gateway on many cores, and thousands of subscribers

**Problem.** A gateway answered 24,000 lookups a second on its node's one loop, however many cores the node had. It held 160 subscribers to whole graphs, and each fetched every batch for itself.

The runs below had four cores that other work shared, at a load average of 55 to 90, which more than halves every rate. The load generator ran on the same cores. Each figure is from one run.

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

The last run was short of cores. Its loop would be full at six times the old rate, and eight lanes at ten times. On a calm machine that is about 150,000 a second. **That is reckoned, and the target of 300,000 is missed even so.**
What is left on the loop is reading the views and sending. Lanes could read a view of their own node themselves.

**A first version starved clients.** The lanes took the server's own turns. Hundreds of connections then stood in that line, and the lobby's one queue had a single place in it. Of 512 writers, 145 got next to no answer
in five seconds, and the percentiles did not show it. The lanes now have turns of their own.

## Small writes

Writes to one graph that come at the same moment now share a call to the leader, as claims did. With lanes, that took the gateway's loop from 94 µs a write to 28 to 32. The two were not measured apart.
The leader's loop still took about 50 µs, for 7,500 writes a second on the four cores. **The target of 150,000 is missed by far.** It allows the leader 6 µs.
At these rates an entry has few requests, and each entry costs every log node a sync, messages and openraft's work. The next step is a bundler that waits a millisecond while writes keep coming.

## Subscribers

The first subscriber to want a batch's changes fetches them, and the text is kept for the others. A long text is not shared, so a bulk load costs what it did.

Beyond the usual streams, subscribers are a *crowd*. They have the small tasks of [followers](followers.md), and take turns for snapshots and long texts.
Writing each batch to each of them would fill the loop, so a member rests between writes, and is then sent several batches at once. That keeps the loop to 20,000 writes a second.

| 100 pairs change every 0.1 s | admitted | MB/s sent | the gateway's loop, cores | all nodes |
|---|--:|--:|--:|--:|
| before, 500 ask | 160 | 4.9 | 0.64 | 1.30 |
| now, 500 ask | 500 | 14.6 | 0.49 | 1.13 |
| now, 5,000 ask | 5,000 | 48.4 | 0.66 | 1.13 |

The last run lasted five seconds, and sent each subscriber a third of the bytes that the others did. It does not show that 5,000 keep up with twenty batches a second on such a core.
