# Changes of votes waited for a bad disk, or chose voters that were dead

> Area: the log, disks and recovery. Status: fixed.

**Found by** an outside test of the log.

**How it showed.** While a log node was back with a full disk, no dead standby was replaced, and `replace` waited two minutes. And with two of six voters down, a drain made four voters of whom two ran.

**Cause.** Every wanted set had the returning node, and a change waits for all its newcomers, holding the lock. Nothing asked whether the new set could commit.

**Fix.** All that can be changed without the returning node is changed first, and its vote is a change of its own. A change that has waited 5 s makes way for an operator's.
`set_voters` goes ahead only once most of the new voters have answered a fresh call. At first it went by who had been heard lately, which missed nodes that had just died.

**Cost.** One round trip for each change, and two changes in place of one when a zone returns.

**Test.** `a_dead_standby_is_replaced_while_a_log_node_cannot_catch_up`, `a_log_node_that_cannot_catch_up_is_soon_replaced` and `a_drain_chooses_no_voters_of_whom_half_are_dead`.
