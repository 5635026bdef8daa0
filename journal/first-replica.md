# Taking a message from whichever replica has it first

> Area: speed and scale. Status: current. Summary: on large nodes a replica stands in within milliseconds, and the slower one then sends nothing

**Problem.** At 2 billion edges the cells waited for their peers 44% of the time. Each replica [sent to one replica of each peer](twin-traffic.md), and stood in for the other after 25 ms.
So a result was as late as the slowest machine among the first replicas, or among the second.

## What the traffic is

The machines sent 1.1 GB a second, or 10 MB each for a job. Nearly all of it is the auction's calls, offers and bids: 200 to 560 kB a job from a cell to each peer. It follows the auction's effort, and not the updates.
Most of a message is the same for the whole row or column. But the placement gives a node one cell of each row and column, so there is nothing to share, and next to nothing stays on its node.
A replica that was over 25 ms late also sent all its messages to receivers that had them already.

## What it could gain

We took each replica's own time for each step from 412 jobs of that run, and replayed them with 4 ms for a message.

| a job's p50; p99, ms, if a replica stands in after | 25 ms | 10 ms | 5 ms | at once |
|---|--:|--:|--:|--:|
| as placed, with two nodes sharing the same six cells | 72; 119 | 68; 104 | 64; 97 | 60; 96 |
| with the second replicas shuffled among their nodes | 72; 114 | 67; 99 | 62; 94 | 58; 89 |

**So our guess was wrong that most of the 44% could go.** Steps take 41 of those 60 ms at most machines' pace, and the rest is messages, and cells whose replicas are both slow. Shuffling gains too little for a change of the placement.

## Options

| | copies of a message | |
|---|--:|---|
| Both always post to both | 4 | Links that take 12 ms for an exchange would take 24. Not built. |
| The first posts to both at once and says so, and the other posts nothing (b6a47c46) | 2, and 4 in a tie | The faster of two nodes sends for both, and so delays its own receivers. Ties are the rule if the word takes longer than the replicas differ. |
| **Each posts to its partners. The first stands in once those have had time to go, and says so** | 2, and 3 or 4 near a tie | Chosen. |

That time is a millisecond, and another for each 100 KiB. Whenever both have stood in, it grows by a millisecond, which wears off in 32 posts. So it comes to cover the distance between the two, and ties stay near 3%.

If the faster replica is cut off from a receiver, the slower one's silence costs that receiver 150 ms and a request. The slower one then posts to that node in any case, for ten seconds.

Only nodes of over 256 MiB race, from format 18, and not where nodes outnumber cores or messages are held. A small cell's step takes about as long as a message.

## Measured

In the simulation, one replica of each of nine cells took up to 24 ms for a step. That made the median result 54 ms later before, and 4 ms now. All messages together rose by 3%, and by 19% when no replica was slow.

On real nodes, whole runs differed by more than the gain. So a patch that is not kept switched it on and off every ten jobs, in the cluster of [channels.md](channels.md#measured), for 40 s.

| from the close to the report, ms | jobs | mean | p90 | p99 | all replicas' wait for peers |
|---|--:|--:|--:|--:|--:|
| off | 207 | 51.5 | 69 | 299 | 322 |
| at once (b6a47c46) | 209 | 47.8 | 67 | 142 | 208 |
| off | 576 | 22.2 | 66 | 133 | 125 |
| as chosen | 581 | 21.1 | 59 | 123 | 95 |

The p99 of the first row is two jobs, and says little. Loopback has no limit on bandwidth, so **these runs cannot show why the second form was chosen.** That rests on the figures of the traffic.
It takes no memory or disk to speak of, and one more small notice for each stand-in.
