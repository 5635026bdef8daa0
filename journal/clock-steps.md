# Steps of the clocks

> Area: the matching. Status: current. Summary: why a step forward of the clocks is held, and for how long

**The problem.** All three log nodes' clocks were a day ahead for 5 s, as with a bad time server. Batch time followed, every offer ended, and it then lost 1 s in 32: a month to come back.
Meanwhile a pair that was blocked until an hour from now was granted, and the status was healthy. On one node, one clock sufficed.

## What cannot be had

A false jump and a true correction look the same when they happen. So no rule keeps batch time within a second of real time after both. The two mistakes are not alike, though.
To follow a false jump ends offers for good, and the time cannot fall. To ignore a true one only lets an error go on that was there already. So a step forward is held, and a step back is followed at once.

A start is the other blind spot. A node that has just started cannot tell a jump from downtime, and downtime must count, or an offer that ran out in the night could be confirmed in the morning.

## The rule

Each log node compares its calendar with the machine's uptime (`CLOCK_BOOTTIME`), which the time service slews too, and which counts sleep. So the two differ only by steps.
It tells the leader its time without a held step, and the leader takes the majority's as before. No entry changes.

| case | what happens |
|---|---|
| A step of up to 0.5 s | It is followed at once. |
| A larger one | It is held for its own size, from 30 s to an hour. A further step begins the hold again. |
| A step back | It counts at once, and so does its undoing within an hour. The first draft let any step up to the old date pass, and a second jump ended an offer in the simulation. |
| One slow clock is mended | It then shows the batches' time, and is believed at once. |
| A machine boots with an old date, and is set seconds later | A node holds nothing in its first five minutes, unless it has shown the batches' time. |
| A node starts during a jump | It takes the hold over from a node that saw the step, so a rolling restart keeps it. [As a leader, it waits for that node](bugs/restarted-majority-follows-a-jump.md). |
| All log nodes start during a jump | It counts as downtime. That is also how an operator has a true correction followed at once. |
| Batch time is ahead | From format 17 it stands still while no graph has a deadline, [once the setback has lasted its hold](bugs/undone-setback-ends-offers.md). A day's error then lasts 25 hours and not 32 days. |

## What lost

These were reasoned about, and not built.

- **The leader's own steady clock as the judge.** One paused virtual machine would hold back everybody's time. With a hold in each node, the majority outvotes it.
- **The cluster state's clock as the judge.** It stands still without a leader, so each election would look like a step.
- **A hold without end, until an operator agrees.** A laptop's paused virtual machine would never get the right time again.
- **Holding steps back too.** Two nodes that boot ahead and are mended before the election would put the time ahead for good.
- **Taking over any hold at a start.** The first draft did. One node that boots slow and is mended would then have pulled two right ones back for an hour. So only a node that was in line with the batches passes its hold on.
- **Keeping the hold on disk.** It would cover a restart of all processes, but no reboot, which is when clocks are most often wrong. And it would take away the operator's way to end a hold.
- **Losing time faster while offers run.** At half pace each offer lasts twice as long, against the promised 3%.
- **Shifting fixed deadlines by the offset.** Clients and restores that take `@T` from batch time would be shifted twice, and a repeat would have other bytes.

## What is left

If batch time has got ahead and offers run without a pause, it still takes 32 times the error to return, and fixed deadlines come early meanwhile. The status and an alert say so.
To end that at once, the cells would have to keep durations and fixed deadlines apart, so that the first could be moved.

**Tests.** `crates/testing/sim/tests/clocks.rs`, and those in `sequencer/src/calendar.rs`.

## What an operator sees

The status warns of each case below. `roundhouse_clock_offset_seconds` has the offset, and the alert `RoundhouseClockOffset` fires after a minute.

| the offset | what it means | what to do |
|---|---|---|
| is negative | Most clocks have jumped ahead, and that is held. Durations are right. If the jump was a correction, fixed deadlines still come late. | If the clocks are wrong, set them back before the hold ends. If they are right, wait. Or stop all log nodes and start them again, which ends the hold. |
| is positive | The clocks are slow, or batch time has got ahead. In the second case, fixed deadlines come early by the offset. | Set slow clocks. Otherwise wait: batch time loses 1 s in 32. Once the setback has lasted as long as a step of its size is held, it stands still while no graph has a deadline. Or restore a backup into a new cluster, where running durations last longer by the offset. |

Batch time gets ahead if a jump outlasts its hold, or if all log nodes start during one, as they take it for downtime. So start nodes only once their clocks are set.
When clocks that were set back are mended, running durations lose whatever batch time has fallen behind meanwhile.
A machine's sleep counts as time at once. But a virtual machine that is paused from outside may show the pause as a step, which is then held.

## Why a jump that is followed ends offers early

An offer's end is a batch time, which readers are shown as `until_ms`, backups keep, and the contract compares with each batch's time. So while the time makes a step, either every running offer ends that much sooner, or an end that clients have been told is untrue.
The step cannot be left out, as it may be a correction, after which the contract wants the true time within an hour. It cannot wait for a moment without offers either, as a busy cluster has none, and an offer may last a week.

Nodes that all start during a jump have even less to go by. Their disks, calendars and uptimes are the same as after a power cut of that length, when the offer must end.

### Making the step up slowly

That was built (0591d33a, on the branch `logs-attempts`). The leader tells the voters whether any deadline runs. If so, a calendar takes a step that has outlasted its hold, or undoes a setback, at 1 s in 32.

| case | result |
|---|---|
| an offer of 55 s, and a jump of 40 s that lasts | it lasts 54.6 s, so that test passes |
| an offer of 15 s, and a setback of 25 s that is undone a second later | it lasts 14.6 s |
| the same if that is undone at once | it still ends early, presumably as the voters are told only every 450 ms |
| all log nodes start during a jump | it still ends early |
| clocks that were 40 s slow are mended while an offer runs | batch time is 39.7 s late after 45 s, 31.7 s after 5 min and 3.6 s after 20 min. The contract allows 40 s for it |

The last row is why it lost. Fixed deadlines are late for 32 times the step, so a month for a day, and a pair can be booked after its deadline all that time. That swaps one wrong answer for another, and for one that a true correction brings about.
To count durations on a second clock was not built. It would make `until_ms` untrue, as above, and could not help nodes that start during a jump.

Both `an_offer_keeps_its_duration_when_…` are expected to fail.

## Why a time that is ahead cannot stand still at once

The test `a_time_that_is_ahead_stands_still_…` first asked for an error of 40 s to be gone in 40 s, and now allows 78. We looked for a way to the old limit.
Until a setback is undone, a false one looks like a true one. So the old test makes the time stand still through a false one too, and the seconds that it has lost must then go somewhere.

| they are made up | harm |
|---|---|
| when the calendars come back | offers that were made meanwhile end early. That was [the bug](bugs/undone-setback-ends-offers.md), which release 0.3.0 did not have |
| when the first offer is made | a deadline that a client has worked out from the last batch's time may be past at once |
| never, while any offer runs | fixed deadlines are late |

Each gives a wrong answer, and the wait only keeps the time ahead for longer. So the old limit was wrong. The present test bounds the hold from both sides, and then asks for the old pace.
