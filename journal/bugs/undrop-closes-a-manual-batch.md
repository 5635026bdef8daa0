# An undrop or a skip published half of a manual batch

> Area: requests and claims. Status: fixed in part.

**How it showed.** A client had sent some of a manual batch's updates. An admin brought another graph back, or called `batches/skip`, and those updates were published without the rest.
The contract had been reworded to allow that.

**Cause.** A graph's new life and a restore's new numbers both begin with a new batch, so both ended the open one.

**Fix.** From format 17 neither ends a batch that has updates. An undrop waits at the leader, goes as soon as the client has closed, and otherwise gets 503 with that advice. A skip gets 429.
`roundhouse restore` closes its batches by `POST /v1/batches`, as before, and now also does so before it skips.

**Cost.** A program that writes to one graph and undrops another must close in between. The simulation of undrops was such a program, and now does.
Writers that never pause can keep an undrop waiting, as it has to come between a close and their next request.

**What is left.** An undrop still ends an empty batch. Without that the graph would have no result, and take no write, until the client's next close. Every program that reads a graph after undropping it would then hang.

An outside test of the core found that it also ends a batch whose only updates are those of dropped graphs, such as the one that comes back. A fix that waited for the close in that case too was written and taken out again.
The graph's last job has already taken those updates as the whole batch, and its client's further ones get 404, so the half is published either way. And a graph that a late drop has hit would no longer come back until its client closes,
which `a_graph_that_a_late_plain_drop_has_hit_comes_back_with_its_unpublished_updates` rules out. A real fix has to take that last job back, and leave the batch open.
`an_undrop_leaves_a_manual_batch_with_the_graphs_own_updates_open` is expected to fail.

**Tests.** `an_undrop_publishes_no_half_of_a_manual_batch_and_goes_at_its_close` and `a_skip_leaves_a_manual_batch_with_updates_to_its_client`.
