# A restore published half of another client's manual batch

> Area: requests and claims. Status: fixed.

**Found by** an outside test of the archive.

**How it showed.** A client had sent its batch's deletes, and not yet its inserts. An operator ran `restore --as`, and the client's graph was published without edges.

**Cause.** A restore closes its batches like any client, and there is one open batch for all graphs.

**Fix.** A close may name the graphs that it is for, and a restore's always does. From format 18 the log refuses it while another graph has updates in the batch, and answers with the last closed batch once that client's close has taken the restore's updates along.
Looking first and closing then was weighed, but a write can come between the two.

**Cost.** A restore waits for that client, and fails after its patience. `--again` takes it up.

**Two mistakes in that fix,** found by an outside test of the fix.

- Two restores at once each waited for the other's close. The leader now makes one entry for all the closes that wait, once it has asked whether their clients still do. See `closes_for_different_graphs_are_made_together_…`.
- Before format 18 the names were dropped silently, and a gateway of 0.4.0 refused them, which ended the restore. Every gateway now refuses them until the upgrade: `a_close_for_one_graph_is_refused_until_the_upgrade`.
  A restore then waits up to 30 s until no other graph has unpublished updates, and closes for all. A write can still come between that look and the close.

**Tests.** `a_close_for_one_graph_publishes_no_update_of_another` and `a_copy_waits_for_the_close_of_a_manual_batch_that_another_client_has_begun`.
