# A read after a lost receipt succeeded, and an idle client was not told of its lost write

> Area: the log, disks and recovery. Status: fixed.

- **Found by** a tester of the clients, as leads. The manual listed the idle client as a limit.
- **How it showed:** After a forced recovery, `matching(after=receipt)` and `load --wait` returned a result without the write. A client that had been idle for 30 minutes wrote on with no error. `subscribe(since=N)` of a lost batch raised 404 in place of the promised snapshot.
- **Cause:** A receipt became a `min_batch`, which any batch of the new generation meets. A loss showed only as a gap in `seq`, and an idle client starts again from 1 under a new name.
- **Fix:** The header `Roundhouse-After` names a receipt's batch, and a gateway answers 409 if a recovery has given that up. Both clients send it with such reads, and with the first request under a new name. Rust has `At::After` for it.
- **Cost:** That first request waits for one more call to the leader. A write that survived in a batch which got a new number is also reported, so the message says "may have lost".
- **Test:** `test_a_receipt_or_a_batch_that_a_forced_recovery_has_lost_is_not_taken_for_saved`, `a_new_name_keeps_the_batch_whose_loss_it_must_be_told_of`

A tester who read this fix found two loose ends:

- Python's write of no rows returns the graph's last receipt, so reads after it got 409 until the next real write. It now returns a lost one only until a call has reported the loss (`test_a_write_of_no_rows_gives_a_lost_receipt_…`).
- `load --wait` prints its report before it waits, and a 409 left that standing. The error now takes it back (`test_load_takes_its_report_back_…`).
