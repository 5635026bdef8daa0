# Giving a lost leader up sooner

> Area: faults of the log. Status: current. Summary: a dead leader's closed sockets, a shorter wait on steady machines, and needless handovers

**Problem.** A lost leader stopped results for 0.7 to 1.04 s, and for 842 ms at 2 billion edges. In the simulation, 600 ms of a wait of 700 was the election's timeout, the election took 10 ms,
and the rest went to finding the new leader and to the update's own way. The limit is that way, about 40 ms there, and for a silent leader the time in which a pause can be told from a busy machine.

## Options

| | |
|---|---|
| Shorter timeouts for all | Not built. A starved machine would elect all the time, and an election fails the writes that have no producer. |
| Campaign as soon as the connection ends | Connections also end when a proxy or a certificate changes. |
| **Ping when it ends, and give the leader up if that fails** | Chosen. It takes [two pings](bugs/reset-ousts-a-live-leader.md), and each costs the 25 ms before a redial. |
| **Give up a silent leader after 400 ms, if no heartbeat and no timer has been 75 ms late for 30 s** | Chosen. Otherwise the timeout is 550 to 650 ms, as before. 300 ms would oust a leader under a CPU quota before the survey that names it. |

openraft refuses all votes for 500 ms after a leader's last word. Only a transfer lifts that, and then for the rest of the term. So a follower tells its own openraft that the leader has handed over, and
[keeps its loyalty itself](../crates/log/consensus/src/loyalty.rs), which a later heartbeat restores. Each follower judges alone, and a trial needs a majority. No rule of votes or restarts changed, and no message.

## Measured

In virtual time, by `lost_leader.rs` (36 runs on 3, 5 and 12 nodes) and `a_killed_leader_is_replaced_at_once…`. Each has the median, and then the worst.

| ms | before | after |
|---|--:|--:|
| killed: until an entry is saved | 603; 660 | 50; 70 |
| killed: until an update's result | 695; 792 | 154; 168 |
| paused: until an entry is saved | 608; 682 | 450; 470 |
| paused: until an update's result | 697; 811 | 548; 673 |

A follower now wakes ten more times a second. What is left after a kill is mostly the gateways' search, which asks every 50 ms. A machine that loses power closes no socket, and counts as paused.

## Handovers in a bulk load

In one load of 2 billion edges the lead moved 14 times, each time to a node that seemed nearer. The leader's links were full, so whoever led seemed far. A leader that a survey has chosen now stays for 15 minutes, unless it is frail.
Remembering each link's best time would have hidden a real change of distance. This was tested only in the simulation.

## A standby after an outage

When a partition healed, all timers were due, and a standby won now and then although it should defer. After 2 s without a leader it now pings first, and gives the log nodes 0.3 s from their answers.
