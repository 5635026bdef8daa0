# A source's position of 4,096 bytes got 431

> Area: requests and claims. Status: fixed.

**How it showed.** The manual allows that length, but a position of JSON, or one that is not ASCII, was refused.

**Cause.** It travels escaped in the query, at up to three times its length, and a head had at most 8 KiB.

**Fix.** The head of a request for `…/updates` may have 20 KiB. That route keeps only the position while it waits.

**Cost.** None.

**Test.** `sources::the_longest_position_fits_with_every_byte_escaped` among the contract's tests.
