# A plain DELETE that had waited at a paused gateway dropped the next graph of that name

> Area: requests and claims. Status: fixed in part.

**How it showed.** As [with the clients](late-drop.md), but for a program that sends just what the contract names: a `DELETE`, a `PUT`,
or a producer's first write.

**Cause.** Such a request does not say which graph it means, or when it was sent.

**Fix.** A gateway notices that it has stood still, and for the next second lends such requests the [ticket](late-write.md) that it had
before. A `DELETE` or `PUT` that it holds while it is cut off keeps the ticket of its arrival. So does one that waits for its turn or for
its body, however long that takes. If that is void, the answer is 503. A plain
request that is delayed on its way to a gateway cannot be told from a new one.

**Why no fix exists for that.** Take two runs. In one, a client sends a `DELETE` that a proxy holds, repeats it, and makes the graph anew; the proxy then passes the first on.
In the other, it drops the graph, makes it anew, and drops it again, through the same proxy. The cluster gets the same bytes at the same times, and the contract demands that the second run's last drop be done.
These ways around that were weighed, and each fails:

- A connection's age says nothing, as the proxy opens its own when it passes the request on.
- A challenge, by 412 or a redirect to an address with a ticket, works because only a living client answers it. But the contract promises 200, and plain programs follow neither.
- Answering the first attempt with 503 and doing only a repeat is within the contract. But two held copies pass for an attempt and its repeat, and every `curl` would fail once.
- `Date` and proxies' own timestamps are optional, and from other clocks.
- A setting that refuses every change without a ticket would end it, but only by refusing the plain programs that have the problem. Those that can show tickets are safe already.
- Undoing a request whose answer cannot be delivered fails since the proxy takes the answer.

`a_plain_drop_that_a_proxy_has_held_back_spares_a_newer_graph` is expected to fail.

**Nor for a drop by id after an undrop by id.** Take two programs without tickets. Each drops the graph by its id, and brings it back by that id. For the first, a proxy then passes on a held copy of the drop.
The second drops the graph again by the same id, as 0.4.0 allows, and as the outside recorder does in a loop. The bytes are the same once more.
A new id at every undrop would answer the second with 404, which a program takes for "dropped" while the graph goes on taking writes. So one of the two is told something false.
We keep the one that can be undone: the late copy drops a graph that is kept for a day. A drop that purges leaves nothing to undrop, and so has no such case.
`a_late_drop_spares_a_graph_that_a_program_without_tickets_has_brought_back_by_its_id` is expected to fail.

**Cost.** For a second after a pause, a fresh plain request may get 503 too, if its graph's name has been dropped or created since the pause
began.

**Test.** `requests::a_plain_drop_or_creation_that_has_waited_at_a_gateway_undoes_nothing` and
`requests::a_plain_write_that_has_waited_until_its_producer_is_forgotten_is_not_applied_again` among the simulation's tests of graphs, and
`late::a_plain_drop_is_as_old_as_its_head_however_late_its_turn_comes` among the contract's.

## The rules of ids and tickets

Each graph has an id, which no other graph of its name ever has.

    GET /v1/graphs/{graph}/state      {"id", "measure", "weighted", "saved_updates", "unpublished_updates", "sources", "claims_through"}
    DELETE /v1/graphs/{graph}?graph_id=ID

- The state reflects every request that was acknowledged before. `GET /v1/graphs/{graph}` has the id too, in the header `Roundhouse-Graph-Id`.
- With `graph_id`, a drop, a `POST …/updates`, a claim or an import of claims gets 404 if the name has another graph, and does nothing.
- After a drop with `graph_id` and no ticket, an undrop gives the graph a new id, so that a drop or a purge with the old one gets 404. Writes and undrops still take the old one.
  The id stays only if the undrop names it and shows no ticket, as that program may drop the graph by it again.
- `compat` and `routes` both begin with the id 0. So `routes` gets another if it is undropped under another name, and so does `compat` under the name `routes`.
- With `saved_updates=N` as well, a drop gets 409 if the graph has been written to since that state, or has a source.
- It also has `"has_deadlines": true` while anything in the graph is yet to run out, and a `restore_mark` if its last updates came from a restore.
- No claim had been saved in a batch after `claims_through`. So a release in a later batch has ended any claim of that pair and owner that was saved before it.

The repeat of an applied request still gets its receipt. So 412 also says that no attempt with that ticket has been applied, or ever will be. And a 404 or a 400 is final
even after an unknown outcome, if no other attempt showed a newer ticket.

- A write that shows `renew` as its ticket voids all tickets for its graph, and gets 412 or its receipt. Use that when a program starts, so that the last request of
  its previous run cannot land later. It also ends any doubt about the write's own earlier attempts.
- Show `renew` when you repeat a `seq=1` that was first sent over an hour ago. Its producer may have been forgotten, so 412 then says only that no earlier attempt will be applied from now on. Each 412 has the gateway's `Date`, in case your clock is set back. If the cluster's clocks have been set back too, it has `Roundhouse-Time`, which has run on from the old date: go by the later of the two.
- A forced recovery raises the tickets to a new multiple of 10¹². It adds 5 × 10¹¹ if it has kept requests that it cannot recognise. A request that was in doubt before such a recovery
  stays in doubt after 412, and may be applied twice if you send it again.
- All tickets become void when the cluster forgets a producer. Creating or undropping a graph voids them for writing to it, dropping it and changing its quota.
  A drop or a change of a quota voids them for creating, undropping and purging that name, and for its quota.
- With a ticket, a producer may send `seq` n + 1 while n is on its way. It waits up to 0.7 s for n to be applied, and otherwise gets 409. If n is refused, go on under a new name.

A refusal whose body is not an `error` with `"from": "roundhouse"` comes from a proxy, and says nothing about a graph or an earlier attempt.
Repeat the request after such a 404 or 410, and after any other such refusal if a write is in doubt.

A gateway cannot know how long a request took to reach it. It guards only against its own delays:

- It ignores a change whose client has closed the connection by the time that it is read, unless that connection is under 0.75 s old. A client that has closed only its sending half is served, up to 0.1 s later.
- For a second after it has been paused, it answers 503 to a `DELETE` or `PUT` that would undo a creation or drop made meanwhile, and to a `seq=1` whose producer
  may have been forgotten meanwhile. The same goes for a `DELETE` or `PUT` that it has held while it was cut off or busy.
