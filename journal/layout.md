# The layout: pure cells, and one seam to the machine

> Area: structure. Status: current. Summary: pure cells, and one interface to the machine

**Problem.** Three things had to be true of the same code: it replays bit for bit, it can be run under thousands of seeded
fault schedules, and a second measure needs no second runtime. None of them can be added afterwards.

This was decided on paper, before there was anything to measure.

## Where to cut

| option | for | against |
|---|---|---|
| Every protocol a state machine with no `async`, as in quinn | the purest; any driver can run it | openraft and axum are async, so the simulation would skip the log and the gateway |
| Ordinary tokio code, simulated by swapping the socket types | least to write | it simulates TCP, which we do not need to test, and has no disk that loses unsynced writes |
| **Pure algorithms and decisions; thin async code around them, on one `Host`** | the whole node, Raft and HTTP routes included, runs on paused tokio time | determinism rests on habits (`biased` selects, ordered maps), so a test checks that one seed gives one trace |

We took the third. `Host` offers less than a real machine has, on purpose: frames that may be lost or reordered, and
append-only files. Code that is right on those has no separate path for a broken connection.

## How updates find their cells

The starting design had gateways sort a request by cell. Deleting a vertex concerns a whole row, and must keep its place among
the request's edge updates. Sorted by cell, it has to be copied to each cell of the row: a 1 MiB body of `delete_left` lines
would be 15 MB in the log of a 21-column grid, in a 64 MiB node.

So a request stays in the client's order, and each update carries a two-byte *lane*. The log and the relays filter by lane with one
table look-up an update, and know nothing else about it. The price is that each of the √N relays costs the log one pass over
the stream.

Relays serve *diagonals*, not rows. A left hub lies in one row, so with a relay for each row its 5M edges would all pass through
one relay, and the cap on one relay's share of a batch would have become the cap on the cluster's rate.

## Who decides that a batch is done

We first sketched a fixed number of rounds, after which the log would add up the cells' totals and order another pass if the bound
did not hold. To be quick, the next batch would have had to start without waiting for that verdict. Then the number of passes,
and so the result, would depend on timing, against P6. Instead the totals ride on the cells' own row and column messages, all
cells stop in the same round, and the runtime does not know what a bound is.

## Where old results live

Sixty seconds of results must stay readable, also after a crash. One way is never to cut the log past the oldest of them, and to
replay from there: every recovery would then start at least 60 s back. We put each view's recent history into the checkpoint
instead, so a replay starts from the newest one. A view is a handful of sorted runs on disk (`store::History`). We did not use an
embedded database for it: the bytes of a checkpoint must be the same on every copy, and the simulated disk must be able to
tear them.
