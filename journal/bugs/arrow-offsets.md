# A malformed Arrow stream was applied, and held other writes up for ten seconds

> Area: the gateway and keys. Status: fixed.

**How it showed.** A body of 1 MiB had a column of strings whose null rows wound the offsets back. It got 200, after 6 to 11 s of CPU.

**Cause.** A null's offsets were not looked at. So 50,000 rows could each name the same 630,000 digits.

**Fix.** Offsets must never fall. So no byte belongs to two rows of a column, and the work follows the body's size.

**Cost.** None.

**Test.** `the_offsets_of_a_null_may_not_go_back` in `node/gateway/tests/arrow.rs`.
