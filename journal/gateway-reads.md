# Reads that never go backward, and writes that are never sent twice

> Area: clients and operators. Status: current. Summary: reads that never go backward, and writes that are never sent twice

## A plain read

It must be at least as new as anything that any gateway has shown before it began.

| option | why, or why not |
|---|---|
| A lease from the leader | No round trip, but safety would rest on clocks. |
| Publish only once every gateway has heard | One paused gateway would stop all results. |
| Ask the leader for every read | 5,000 proofs of leadership a second, on the thread that also takes the writes. |
| **Ask once for all who are waiting** (chosen) | A reader joins only a call that *begins after it arrived*. One under way may miss a result that the reader has just seen elsewhere. |

Only the last was built. A gateway rests 5 ms between calls while readers keep arriving, and not at all for a lone one.
`min_batch` and `batch=N` are answered from the list that the gateway follows anyway, so they work when it is cut off.

On 128 nodes with 2M edges at 100k updates/s (0464094; single runs; the load average was about 70 on 32 cores):

| cores used by | no readers | 10,000 readers, 5,000 lookups/s | 20 following `changes` |
|---|--:|--:|--:|
| the leader | 0.12 | 0.22 | 0.10 |
| six gateways | 0.08 | 0.70 | 0.34 |
| 119 workers | 4.35 | 4.64 | 4.52 |
| p50 / p99 | | 10 / 63 ms | 15 / 40 ms behind |

The target for lookups is a p99 of 50 ms, and this run missed it. No process was over a quarter busy, but a plain lookup is six
messages one after another, each of which waited for a core. So the cell is now asked for the batch at hand *while* the leader is
asked (4dafafa), which leaves four.

### The slow lookups were mostly the client's

At full size on one machine the p99 was 266 to 923 ms. Our first guess was that the leader's proof waited for its followers'
disks. It does not: syncs of 200 ms left lookups alone. We then timed a 10 ms sleep in every event loop. The gateways' and the
log's were at most 62 ms late, and the *benchmark's* up to 715 ms.

Linux shares a busy machine first between sessions, and each node is one. During a job about 100 of them want a core, so a client
gets a third of one, and it needed 0.85 on average. Any client on the cluster's machine would meet that. So workers on loopback
addresses now lower their sessions, until together they count as eight.

    roundhouse bench dense --edges 50M --nodes 128 --rate 500k --readers 10k --followers 20 --duration 20s --settle 2s --quality-samples 1

On a 32-core machine with no other work, at 81ad99f's read path with the count made a setting:

| the workers count as | lookups p99, ms | followers p99, ms | freshness p99, ms |
|---|--:|--:|--:|
| 119 sessions, as before | 596 | 1062 | 587 |
| 16 (two runs) | 269, 79 | 646, 208 | 698, 351 |
| **8** | 65 | 128 | 410 |

That still misses 50 ms. It has a price where other programs want the whole machine: beside about ten sessions of compilers, at
10M edges, three runs each gave lookups of 122 to 261 ms before and 39 to 93 ms after, but freshness of 247 to 434 ms before and
535 to 1407 ms after. One session for the whole cluster would pay that price eight times over, and was not built.

Two changes came after those runs. The benchmark's followers parse on threads of their own, as their bursts delayed its lookups.
And a busy gateway rests 5 ms between its questions, and not 2: with readers the leader's event loop was 0.4 of a core. With both
(60f7a85), three runs of 15 s at 5M edges and a load average of about 20 gave lookups a p99 of 17, 24 and 23 ms, and freshness one
of 122 to 125 ms. A graph of that size has far smaller bursts of changes, and the full size has not been run again.

We had planned a cache of `changes`, as twenty followers ask 49 cells for the same pages ten times a second. That turned out
to cost 0.4 cores in all, so there is none.

### What a lookup could still wait for

On 100 real machines the p99 had been 461 ms, at a commit before those above. We did not have those machines to trace it, and so
followed a lookup through the code.

| could it wait for | |
|---|---|
| a cell's step, its pages, a copy of a checkpoint | No more than 3 ms: views are read on the event loop, without a lock, and a long step leaves the loop to another thread. |
| the cell finishing the batch that another has reported | Yes, for the rest of that one step, and it must: an older batch could go backward. |
| a slow twin | 20 ms, now 10. |
| the answer to a guess that the leader had already shown to be old | Up to 200 ms. It is now dropped. |
| **the leader's disk** | **Yes.** Raft's read waits until all that is committed is applied, and applying stops to write the ledger at every cut point, or to read old entries. |

The last is more than P3 needs. A result is shown only from a leader's *applied* state, so it is enough that the leader proves
that it leads, and has applied an entry of its own term (`Log::vouch`, 4ad8cd9). A test stalls the leader's disk, and has that
answered while the full read waits. Refusals of writes still use the full read.

The command above, without its exact solve, then gave a p50 of 14 ms and a p99 of 72 ms, but at a load average of 120 to 160 on 32
cores, when freshness was 3.9 s (one run). That says little either way. Whether the disk was the cause on the 100 machines is
**not shown**. A gateway's `/metrics` has the time that it took itself, to tell it from the client's.

## Streams

A stream holds a cursor for each cell. At first it fetched up to 16 pages at once, and only when the client had taken the last ones.
That was too slow on a far network, so it now [fetches ahead](far-reads.md). A subscriber is the same thing with one more cursor, the batch.

The gateway adds up the digest of what it sends, and cuts the stream off if that is not the published one. Whatever goes wrong
in a cell's history, a client cannot be given a wrong matching as whole.

Two million pairs from 48 nodes took 0.32 to 0.52 s as CSV, and 0.27 to 0.35 s as Arrow (three runs each, load average 70).

## Writes

A request without a producer is sent again only after a node has said that it did nothing. One with a producer is retried for
5 s, which sees it through an election. That has a trap: a refusal promises that nothing was applied, but after an unknown
outcome the *first* copy may still be on its way. So a refusal of a retry is passed on as 503.

With random 64-bit ids, a gateway spent 0.18 to 0.23 CPU-seconds on a million updates in CSV, and 0.32 to 0.45 in JSON,
sockets included (three runs each, load average 70).

## Details of the further routes

These are the console, the claims' routes, `explain`, prices, Arrow and sources, in that order. [The manual](../docs/http.md) has what most clients need.

- Its freshness is the time from *saving* to publishing. Unlike the benchmark's, it leaves out a write's wait for its receipt.
- A result is marked stale when the gateway cannot reach the log's leader or is behind it, or when a saved update has waited over 2 s, or 30 s for betweenness.
- Looking up a load or a carrier lists its best edges, each with a button that books or releases the pair. With a number of seconds, a booking is an [offer](../docs/contract.md#offers-that-run-out), which another button confirms. To confirm it later, look up its load. A press acts only on the graph that was shown, never on a newer one of its name.
- A carrier's look-up also has rows for up to 20 more of its loads. In a text id, `␣` marks a space at either end, or one of several.
- Where there are tokens, booking asks for one that may write, since the browser's password only reads.

- A [list of claims](../docs/contract.md#many-claims-at-once) has a body of at most 1 MiB. If one of them is wrong, the 400 says which, and none is judged.
- `GET …/matching/pairs?weights=true` has lines `left,right,weight`, with a cost as it was written. It is CSV whatever `Accept` says.
  `claimed=false` leaves the claimed pairs out. Such a stream is cut off if it outlasts its batch, which stays readable for a minute.
- `GET …/edges?…&open=true` lists and counts only the edges on which a new claim could be granted at that batch. It looks up every neighbour, so for a vertex with hundreds of thousands of edges it takes seconds, and may get 503 while the graph is busy.
- `GET …/matching/claims/changes?from=A` has the claims that have ended and begun since batch A, in the lines of the event above.
- A claim's answer has the header `Roundhouse-Receipt: BATCH,POSITION`, its place among all writes.
- `POST …/matching/claims/import` takes up to 256 lines `left,right,owner` as `text/csv`, and answers with a write's receipt. They are
  judged like any others, and the result that shows the receipt says which were granted. It is for bringing bookings over in bulk. With text ids, a body has at most 32 KiB.
  If [a batch takes fewer claims](../docs/limits.md#sizes) than that, the answer is 413, and says how many.

| field | |
|---|---|
| `known`, `degree` | whether the vertex has any edge, and how many |
| `price`, `capacity` | its own; `null` if no cell knows |
| `options` | its eight heaviest edges, each with `left`, `right`, `weight`, and the rest of this table about the other end |
| `price` | what that end is worth to the matching, in units of weight; `null` if it is fully claimed or not yet priced. In an `exact` result, it is the price that [the proof](../docs/contract.md#exact-and-steady-results) has. Otherwise it is an estimate |
| `worth` | with costs, the same as `{"pairs", "cost"}`, where the price is `pairs` × `unmatched_cost` + `cost`. So `{"pairs": 1, "cost": -30}` says that without that end there would be about one pair fewer, and 30 less cost. The vertex has its own too |
| `capacity` | how many pairs it may be in |
| `held_by`, `held_by_more` | up to four of those pairs, as `{"left", "right", "claimed", "owner"}`, and whether it has more |

A left vertex without a pair also has a `reason`, which is the first of these that is true:

| `reason` | |
|---|---|
| `retired` | its inserts are being ignored |
| `blocked` | it has no edges, but a running `block` or `decline` |
| `no_edges` | it has no edges |
| `all_claimed` | no neighbour has a *place*, which is capacity that no claim takes |
| `pending` | a neighbour has a place without a pair, so a later result may give it one |
| `outbid` | its neighbours are worth more to other loads |

The fields `price` and `capacity` are
the newest that the workers have, and may be a few results ahead of the batch. All else is exactly as of that batch. Unless the result is `exact`, a price can be
far off just after a large change. `explain` does not go with `batch`.

- A busy graph keeps its prices only when it is asked to, so the answer may be for one of its next results. Read the summary with the `batch` of the header.
- A price has as many places as it needs, up to 20 more than the graph's `decimals`. Add them up as fractions, since doubles would round.
- The prices of an `exact` result say what each carrier is worth. Those of any other result only prove its bound, and may be far from the true values.
- A stream is cut off if a node that serves it fails.

- As the `Content-Type` of `…/updates`, the columns are `src` and, where needed, `dst`, `weight`, `capacity`, `owner` and `ttl_ms` (integers of 32 or 64 bits, decimals, or strings of digits,
  null where a CSV line would have no field) and `op` (`string`, `large_string` or `string_view`; without it every row is an insert). `weight` may also have floats. A body has at
  most 1 MiB and 100,000 rows, and no compression or dictionaries.
- In a graph with text ids, `left`, `right`, `src` and `dst` are strings. A column of integers is taken as their digits.

- An empty body moves only the position. The batch in its receipt need not be published. An open manual batch takes about
  190,000 such requests, and then answers them with 429: leave them out, or close the batch.
- A source is named like a producer, and is used instead of one. It belongs to one graph, and is kept until `DELETE` on its path,
  which takes the admin's token. `GET …/sources` lists the names.

A follower's stream ends if it closes its sending half.
