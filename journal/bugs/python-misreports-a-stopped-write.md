# Python's `saved_rows` and `resume()` misled about a write that had stopped

> Area: backups, the commands and Python. Status: fixed.

- **Found by** two outside tests of the clients.
- **How it showed:** `saved_rows` counted a matrix's cells, so going on from it left rows out. After an early Ctrl-C, `resume()` returned `None` with nothing saved. A named producer that repeated a killed run's call was told that 0 rows were saved "and no others", with 360,000 saved.
- **Cause:** Cells passed for the caller's rows. Nothing knew of a write until its rows were encoded. Every refusal passed for proof that nothing more was saved, also a 409 that names a later `seq`.
- **Fix:** `saved_rows` is `None` for dense and sparse matrices, and after such a 409, whose note gives the rows and the `next_seq` to go on from. Every write runs within `Producer.writing`. If it is interrupted before the producer has it, the interrupt says so and `resume()` raises.
- **Found later** by a tester: `decline` read its rows outside `Producer.writing`. And a 409 that names the request's own `seq` got the advice to skip rows, though it proves that the other run sent other rows. It now says that no more are saved.
- **Rejected:** Skipping the earlier run's requests unasked, since a wrong `next_seq` would then drop rows without a word. Having `resume()` read the rows again, since a cursor is used up and a buffer may be refilled.
- **Test:** Four tests in `test_stopped_writes.py`.
