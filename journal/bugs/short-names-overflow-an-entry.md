# A request of very short names ended the log's leader, and then the next

> Area: requests and claims. Status: fixed.

**How it showed.** 1 MiB of edges between names of two or three letters made two of three nodes panic, one after the other.

**Cause.** Each name took 24 bytes in the log, however short. The gateway allowed 4.5 MiB of records, and an entry has at most 3.

**Fix.** A name of up to 11 bytes is logged without its id and its padding, so the densest body fits. The gateway refuses more than 2.75 MiB, which only Arrow can reach.

**Test.** `a_whole_mebibyte_of_short_names_is_saved` in `crates/testing/sim/tests/text_ids.rs`.
