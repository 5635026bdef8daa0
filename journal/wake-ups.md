# What a message costs, and sleeping through most of them

> Area: speed and scale. Status: current, with older figures. Summary: what a message costs, and sleeping through most of them

**Problem.** On `dense` with 128 nodes the cells send about 60,000 letters a second, of a few kilobytes each. A profile at c210925
put the workers' handling of them at 43% of all CPU, beside 47% for the steps themselves. A step took 0.4 ms on average. Nothing
stood out in it but the kernel's wake-ups. The rest was spread over hundreds of functions, each slow because it ran on a cold
cache. So the thing to cut was the number of times that a node wakes in a round: once for each of twelve letters and its twin's
word, and twice to hand the step to another thread and back.

## Waking for fewer letters

A cell can do nothing until its last letter comes. But all sockets are in one `epoll` set, and any of them wakes the loop.

| option | why not, or why |
|---|---|
| Nap for a millisecond before each wait | It delays the last letter too, and a longer nap delays it more. Not built. |
| Raise `SO_RCVLOWAT` on the senders' sockets | Two system calls for each letter, and twice that to learn who is still missing. Not built. |
| A thread for each cell, with connections of its own | Twice the connections, and a path that the simulation never runs. Not built. |
| **Await one missing letter, and hush the other senders** (72edf5b) | The round cannot end before that letter, so nothing is delayed, and about ln n of n letters wake the node. |

The loop first waits on a second `epoll` set that leaves the hushed connections out, for 10 ms at most. To all layers above that
is only a network that is sometimes a little late. Nodes that hold the log or serve clients neither doze nor are hushed, and a
read wakes a worker at once.

## Not handing the step over

Most steps are short, but a few take seconds, and nobody knows which beforehand. A node that did them inside its loop would miss
heartbeats and reads. So the loop's thread leaves the loop, sets a timer for 3 ms and does the step. If the timer goes off, an
*understudy* thread runs the loop until the step is over (d2c0ec9). That halved the workers' context switches.

## Measured

Commit 3c1df38, where `ROUNDHOUSE_TRIAL` picks the alternative; the next commit removes it. A 32-core virtual machine that ran
nothing else, in turn, three runs each. All answers were correct.

    roundhouse bench dense --edges 5M --nodes 128 --rate 500k --duration 8s --settle 1s --quality-samples 1

| | `ROUNDHOUSE_TRIAL` | CPU-s per million updates | freshness p99, ms |
|---|---|---|---|
| neither | `awake-handover` | 16.0, 15.6, 15.8 | 144, 149, 151 |
| dozing | `handover` | 14.4, 13.5, 14.3 | 146, 148, 144 |
| steps in place | `awake` | 14.3, 13.9, 14.1 | 148, 141, 146 |
| **both** | | 12.6, 12.4, 13.1 | 143, 146, 146 |
| both, and Reno in place of the machine's BBR | `reno` | 12.2, 12.5, 12.7 | 145, 145, 139 |
| both, and fat LTO with one codegen unit | | 11.6, 11.9, 12.2 | 140, 139, 146 |

Together they save a fifth of all CPU, the matching's own included. Freshness does not move on a machine with cores to spare: most
of it is the wait for a batch to close. Link-time optimisation saves another 6%, but takes the release build from 57 to 205 s, so
it became the default only [later](cpu.md).

## Wrong guesses

- **That copies and allocation were much of it.** Lending frames instead of copying them, and sparing the connection's task a look
  at its queue (8006e5b), took 40 nodes from 74.8 to 73.2 CPU-s per million, which is within the noise of that busy machine. It
  stayed because it holds less memory.
- **That BBR's pacing held bursts up.** See the table. We leave the choice to the machine.
- **That many letters are empty**, so that a measure could name the peers that a round needs. At 20ddfe4, of a cell's 13 letters,
  the number under 300 bytes in each of the five rounds averaged 0, 5.5, 0.2, 0.2 and 3.9. That is 15%, the receiver cannot know
  which they will be, and each carries the running totals. Dropping a whole exchange saves more, and the matching has since done
  that for a steady stream.
- **That dozing did nothing**, as the first trial showed. A node dozed only if it ran a single cell, and on 40 nodes many also run
  an idle cell of betweenness. Now its cell of the first measure decides.

Not built, and why: a cell could pass its whole inbox to its twin in one message, which would nearly halve the letters. But the
twin would then no longer be able to go on alone at once, and that is what it is for
([tried since](cpu.md#another-design-one-plane-of-letters)). Sending a line's letters through one of its cells would cut more, and
double the rounds.

## At rest

A thousand idle nodes took 2.2 cores. They now take 1.75, on a busy machine again (f0224d1): a worker no longer scans the board
six times a second, and pulses every 250 ms instead of 200. **That is not "almost none".** What is left is 31,000 wake-ups a
second at 55 µs, nearly all for heartbeats. A fault must show in the status within 2 s, and each pulse goes to two deputies so
that the loss of one silences nobody. Fewer pulses would spend that slack, so we kept them until we found
[a way to rest](rest.md).

## Silent strangers

A node greeted 256 connections at a time, for up to 5 s each, so 256 silent ones kept its real peers waiting. Ousting the oldest
at once would let a thousand real nodes that start together oust each other. So one of 64 or more from a single address goes at
once, and any other after half a second.
