# A long ranking got 503 from a gateway whose disk was full

> Area: the gateway and keys. Status: fixed.

**How it showed.** An outside test of [the fix](what-if-passes-the-cap.md) filled a disk and asked for 10,000 ranks with long names. Release 0.4.0 answered.

**Cause.** An answer of over 384 KiB had to go to a file.

**Fix.** If the file fails, at whatever point, the rest of a ranking is made only as its client takes it. At first it stayed in memory, which had no share of the cap.

**Cost.** On a full disk such a ranking keeps its gateway's turn for lists of names until it is sent, and may be cut off as any stream may.

**Tests.** `a_long_answer_of_pieces_is_whole_wherever_the_disk_fills_and_little_of_it_waits_in_memory` in `node/gateway`.
