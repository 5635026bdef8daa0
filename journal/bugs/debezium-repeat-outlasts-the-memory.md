# A repeated delete ended a claim if its row was forgotten, or its next insert had waited

> Area: connectors and the chart. Status: fixed.

**Found by** a developer, and a tester of the connectors.

**How it showed.** Debezium sent its last records again, and a booked load was free. Either the repeat reached back beyond the remembered rows, or two inserts had waited for deletes within one millisecond.

**Cause.** A row that was not remembered counted as never changed. And an insert that has waited has a lesser place than the delete before it, just as a repeat has.

**Fix.**

- Each partition has a bound on the changes that are not remembered: their latest commit and their greatest place. A change within it ends the session before anything of it is saved. The next remembers twice as many rows, or reads twice as many records again.
- A position has that bound for all that was read. So a start within a repeat does not take the repeat for the newest changes. At first it lacked the latest commit's own place, and a tester showed that this stopped a sound feed after a failover.
- If the topic has discarded the records that would tell, the feed stops before the delete. `--replay` goes on.
- A change that another of its row follows within a millisecond stays remembered. An insert that is not among those is new. If a gap may hide it, the feed stops before the repeated delete.
- The model of a table then found that the repeat of a waiting insert was dropped, so that an edge with two rows took the other's weight. It is now applied.

| option | why not |
|---|---|
| Keep every row in a file | It grows for ever, and each start would read the whole topic. |
| Drop whatever is within the bound | Commit times are only roughly in order, so a true delete could be lost. |
| Always stop | A crash of Debezium within one large transaction would stop a sound feed. |

**Test.** `python/tests/packaged/test_kafka_repeats.py`, and from `two_inserts_that_wait_in_one_millisecond_keep_their_claims` on in `inward/table/tests.rs`.

**Cost.** Memory and reading in proportion to the longest repeat, until the process ends. 20 to 40 bytes a partition in the position. A new kind of stop.

The bounds of more than 64 partitions [came later](debezium-many-partitions.md).
