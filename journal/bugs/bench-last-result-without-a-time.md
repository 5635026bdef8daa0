# The benchmark called a right count of claims wrong

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** With `--offer-ms`, 3 runs of 16 ended in "batch 145 has 197 claims, but the answers to them give 201". It was always the last result.

**Cause.** Offers still run out after the stream. A result that came while the last times were being fetched had none, so the verifier ended no offer in it.

**Fix.** The record is closed only when its newest result has a time. The check itself is as it was.

**Test.** `a_run_that_ends_while_offers_still_run_out_is_not_called_wrong`. It is a race, so the test met it only now and then.
