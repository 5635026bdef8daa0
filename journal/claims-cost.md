# What 2,500 offers a second cost

> Area: the matching. Status: current. Summary: what 2,500 offers a second cost, and the calls that they share

**At 150 ms a round, offers and refreshed trucks made the 99th percentile of freshness four to ten times as long. In three runs it is now 1.1, 1.2 and 2.8 times.
The aim for CPU is missed on small clusters: an offer takes about 0.2 ms, so all take half a core.**

## The problem

With 2,500 offers a second that run out, and every truck refreshed by `clear_right`, freshness and CPU were to stay within a fifth of plain `dense`. [They did not](deadlines.md#what-it-costs).
We suspected the judging, and that a job must end with a claim's batch. Both guesses were wrong: nearly all of the further CPU was in the event loops.

All runs here have the dev profile and the auction. The nodes and the bench shared three cores of a machine with a load of 30 to 160, so differences of a tenth mean nothing.
**The full size, 50M edges on 128 nodes, was not run.** Plain `dense` takes five cores or more there, so it may well meet both aims.

## Freshness: jobs fell back to four exchanges

A claim that has just ended [loosens the bound](auction-claims.md#what-it-costs) for one exchange. If that came to a 32nd of the weight, the job waited, and with grants for two exchanges.
The next job then had twice as many, so it never recovered. The long jobs also passed the cap on a job's claims, and those that were held kept updates from their turns.

| option | |
|---|---|
| Cover the released edges in the first step | The rest of the row hears of the release only in the second. Not built |
| Keep a claim's deadline in its whole row and column | A copy of each for every cell there. Not built |
| **In a stream, let it come to a third of the weight** | The bound is still proved, and looser by up to a sixth. The first result after the releases have stopped has the tight one. Manual batches keep the old rule |

`bench dense --duration 10s`, by turns. "Offers" adds `--claims 2500 --offer-ms 1000 --refresh-share 0.5`. Every result was checked.

| | | freshness p50, ms | p99 | CPU-s a million |
|---|---|--:|--:|--:|
| `--nodes 9 --memory 128MiB --rate 100k --round-delay 150ms` | plain | 692, 714, 662 | 882, 942, 834 | 8.3, 9.3, 6.6 |
| | offers, before | 5,052, 3,030, 2,104 | 9,147, 5,537, 3,435 | 31.5, 24.5, 18.3 |
| | **offers** | 1,211, 870, 736 | 2,450, 1,154, 936 | 21.9, 15.9, 11.8 |
| `--nodes 3 --rate 200k` | plain | 41, 96, 51 | 76, 161, 103 | 6.5, 5.7, 5.6 |
| | offers, before | 246, 374, 160 | 654, 879, 271 | 10.0, 9.6, 7.4 |
| | **offers** | 113, 137, 145 | 189, 294, 512 | 8.0, 7.9, 7.8 |

Without a delay, [the pace](pace.md) multiplies what is left: three cores are nearly full, so jobs take longer, and batches go from 40 ms apart to 100.
With batches fixed at 100 ms and 10,000 updates a second, the medians were 72, 69 and 68 ms without offers, and 75, 78 and 79 with them.

## CPU: a claim is a request of its own

**The roofline.** A bare write to a loopback socket takes 9.5 µs on that machine, and a read 1.8. With a wake-up, three log nodes that apply it and the cells' 15 µs, an offer could take about 40.
A fifth of plain `dense` at 200,000 updates a second is 90.

These are the samples that offers added to the event loops, as µs for each. They are from one profile of each program.

| | before | after |
|---|--:|--:|
| HTTP and the routes, of which `epoll_ctl` | 125, 20 | 85, 5 |
| awaiting and looking up the outcome; afterwards also the shared calls | 31 | 30 |
| serving calls: the leader's verdict, the views | 43 | 25 |
| applying it on three log nodes | 19 | 17 |
| all | 232 | 170 |

Each row below adds to the one before. It is `--nodes 3 --edges 1M --rate 10k` with batches of 100 ms, less the same without offers.

| change | µs an offer | |
|---|--:|---|
| none | 284, 320, 291 | |
| A socket is registered with the runtime only when it must be waited for | 290, 315, 289 | Four system calls fewer, which only the profile shows |
| Claims share their call to the leader, and their lookups. A refusal is looked up only if there is one | 221, 288, 232 | A claim waits up to 8 ms more, unless it is alone |
| Jobs of two exchanges; one layer around the routes for three; room judged at one depth | 183, 229, 226 | Not measured apart |

What did not help:

| tried | |
|---|---|
| The allocator was a fifth of the samples, so its cache of small blocks was raised from 7 to 500 | 186 µs for 183, in one run |
| Taking requests in only every 1 or 7 ms, for fewer wake-ups and warmer caches | 9.6 and 8.6, or 9.0 and 8.9 CPU-s a million, for 8.7 and 10.4. That cluster was overloaded |

The event loops' profile is now flat. What is left is the price of one HTTP request and one producer's record for each claim.
Only a route that takes many claims and answers them together would come near the roofline. Programs that follow the contract would not use it, so it was not built.

With text ids a job takes only a quarter as many claims, which is about 400 on nodes of 64 MiB. At 150 ms a round that is half of the 2,500 a second.
