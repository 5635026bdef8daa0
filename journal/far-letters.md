# Letters on a network that is slow of itself

> Area: speed and scale. Status: current, with older figures. Summary: when to ask for a message again, on a network that is slow

**Problem.** A cell asked again for a letter that was 150 ms late, and repeated that after 40 ms. It allowed for `--round-delay`,
which it can read in the configuration. On machines with a real delay of 150 ms nothing told it, so it asked for nearly every
letter, several times.

| option | |
|---|---|
| A setting for the delay | Wrong as soon as the network changes, and nobody sets it. |
| Learn how long rounds usually take | A lost letter makes its round long, which would make the cell slower to ask for the next. |
| **Time the requests themselves** (d65494a) | A cell that asks too soon gets samples, and stops. The median of nine ignores a paused node's late answers. |

In the simulation, with 25 nodes, no twins and 150 to 180 ms on every frame, over ten requests of 5,000 updates (one run each, as
it repeats exactly):

| | requests for letters | bytes sent again | bytes posted |
|---|--:|--:|--:|
| fixed patience (bbedb91) | 21,631 | 13.6 MB | 8.6 MB |
| **learned** (d65494a) | 5,630 | 1.1 MB | 8.6 MB |

It did not make those jobs faster (the whole story took 42 s before and 44 s after), since simulated bytes are free. The requests
that remain include those of idle cells, which ask their relay for a page about once a second.

A deputy used to wait for the leader's answer before it sent the next pulses. By our arithmetic, a round trip of 300 ms then made
a pulse's proof of age up to 1.9 s old, and 1.8 s is the most that counts towards health. It now keeps up to three calls under way
(1cdf124). That was not measured.

## Betweenness gives way

Where nodes share cores, a step of betweenness took as much of a core as a step of the matching, and every round waited for those
machines. Its steps now run on threads of lower priority. With a niceness of 10, which is a tenth of a share, it starved on 30
busy machines: 21 to 67 s between results. So the niceness is 5, a third of a share.
