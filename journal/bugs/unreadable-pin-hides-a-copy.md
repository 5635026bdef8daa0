# A damaged file of a stopped cell could keep its node from serving that batch's pairs

> Area: moves, growth and room. Status: fixed.

**How it showed.** By reading only. It takes a cell that is stopped during a download, runs on the same node again, and has left a file that cannot be read.

**Cause.** The pins of stopped copies are asked first. One that failed ended the read, and renewed its lease all the same, so the running copy was never asked.

**Fix.** A read that fails there goes on to the next pin, and then to the running copy. Only one that succeeds renews the lease.

**Cost.** None.

**Test.** `a_left_pin_that_cannot_be_read_hides_no_other_and_expires` in `crates/node/worker/src/pins.rs`. It tests the pins alone, with no cluster.
