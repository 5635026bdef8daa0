# A dispatcher's tick

> Area: the matching. Status: current. Summary: lists and groups of claims, `decline`, open edges, and why a load has no pair

## The problem

Dispatchers work in ticks, and a claim was one request that waited for one batch. A thousand offers took 2 to 3 s with 32 or 128 clients, where Postgres takes 13 ms.
With batches 250 ms apart, a simulated city's service fell from 2,150 rides to 302, as each client got one claim a batch.
[claims-cost.md](claims-cost.md) had turned down a route for many claims because no program would use it. That guess was wrong.

Our guide also taught claiming each pair at once. With 1,200 cars and 80 requests a second, that gave mean pickups of 98 and 68 s on two seeds, and claiming every two seconds 60 and 57 s.
Those figures are from a study of release 0.3.0, and were not measured again. The guide's way to decline renewed the claim and then blocked the pair, so a crash in between left it booked for good.

## Lists

A list is one request in the log, as an import was, and the cells judge it as they did. The gateway reads each outcome from the views, 64 to a call. So a list costs no round and no new rule.

One Python thread asked three nodes with 48,000 edges, in the debug build, all on three cores of a busy machine. These are milliseconds: the medians of two runs of 15, and the worst of all.

| | numbers | text ids of 36 bytes |
|---|--:|--:|
| one claim | 19, 23 (31) | 20, 24 (39) |
| 1,000 offers | 38, 43 (49) | 49, 52 (62) |
| the same in groups of four | 40, 47 (96) | 50, 52 (69) |
| the 4,000 unclaimed pairs of 6,000 | 36, 44 (63) | 90, 87 (131) |

The first version gave each claim a future of its own, which shared calls through the gateway's pool. Run in turn with this one, it took 36 and 37 ms with numbers, and 55 and 68 with text ids.
So making the calls directly gains only for names, of which a call takes 512. We had guessed that it would gain more. With rounds of 150 ms, that first version took 184 ms for the thousand, and 171 for one claim.

With text ids a batch took only 256 claims, as a waiting claim may hold two names of 128 bytes. A layout for nodes of 256 MiB now has a `claims_min` of 1,100, which no older format has.
That one value gives it the room for as many names, and the working memory for as many claims on any grid. It costs a cell with text ids 0.3 MiB. Raising the limit for old layouts would have changed what their logs replay to.

## Groups

| option | cost | |
|---|---|---|
| grant, and release again if a member fails | a result shows half a group | wrong |
| two more exchanges that commit or abort | 300 ms at 150 ms a round | not built |
| **vouchers beside the evidence** | 21 bytes a member, and no round | chosen |

Every cell of the auction already hears the evidence about all claims, and comes to the same verdicts. A member's cell adds a voucher if the member may be granted.
The claims are judged as before, and then each group with a failed member gives back what it has won, until nothing changes. The exact solver calls the same function.

- **Who is in which group** goes to all cells, in an update before each member. They number the members in the log's order, so no hash decides a verdict.
- **A group is granted exactly if its owners hold all its pairs in the result.** So the gateway needs no table of groups, and a repeat reads the same answer.
  The price is in a repeat after its first answer has expired. That cannot tell a granted group from a refused one whose owner has since won every pair by other requests, so it [says `unknown`](bugs/refused-group-looks-granted.md).
- **Places that a group gives back stay empty in that batch.** Taking doomed groups out first would save a few claims from being `contended`. But a later claim could then take a blameless member's truck, whose true reason would be `right_full` and not `group`.
- **A refusal is filed under its edge,** which is ambiguous when two groups name one edge. A member that comes second also gets one under a tag of its own. Without that, a group could have every member say `group`.
  At first a group had one tag. The simulation then found a group that named one edge twice, where the first of the two was called `contended` too.

## Decline

It is a `block` that first looks at the claim on its edge, in the cell that has both. Its owner takes the field in which other updates have a fixed deadline, so it has no `@T`.
Connectors refuse it, because they let deletes overtake earlier updates, and one of those could end the claim that the decline must spare.

## Open edges, and why a load has no pair

Both need each neighbour's capacity and claims as of one batch. Claims are in the views. Capacities, retirements and blocks were only in the live cells, which may be ahead of the batch.

| option | |
|---|---|
| read the live cells | wrong whenever they are ahead, as when a large open batch reaches them early |
| new tables in the views | every block would write to the disk, and an upgrade would have to fill them |
| **note their changes in the undo log of the edges** | chosen: about 20 bytes a change, and nothing new is saved |

The gateway pages through the vertex's edges and looks each neighbour up at its home. A cell goes through all its edges of a hub for each page of 4,096, so 10,000 edges took 0.02 s, 100,000 took 0.2 s, and 400,000 took 3.6 s.
The undo log goes back 32 to 64 jobs, so under a stream a walk of over a second can end in 503.
Pages of 10,000 (b2dfc8a3, with `TRIAL` set to `k92`) brought 400,000 edges under a second in the simulation, from 1.3. But they take 2.4 times a small gateway's memory for edges, and the time stays quadratic, so they were taken out.
An index of a hub's edges by weight would end it, and was not tried. `the_open_edges_of_a_hub_are_read_within_a_second_under_a_stream` is expected to fail.
`pairs?claimed=false` looks up each pair's load in the same way. Reading all claims first would be faster, but a gateway's memory would then depend on the graph.
