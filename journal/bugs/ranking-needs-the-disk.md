# A long ranking got 503 from a gateway whose disk was full

> Area: the gateway and keys. Status: fixed.

**How it showed.** An outside test of [the fix](what-if-passes-the-cap.md) filled a disk and asked for 10,000 ranks with long names. Release 0.4.0 answered.

**Cause.** An answer of over 384 KiB had to go to a file.

**Fix.** A ranking stays in memory if the file fails, at whatever point. It has held all its names to sort them anyway, which a what-if has not.

**Cost.** On a full disk such a ranking takes as much memory as in 0.4.0.

**Tests.** `a_long_answer_that_may_stay_in_memory_is_whole_wherever_the_disk_fills` in `node/gateway`.
