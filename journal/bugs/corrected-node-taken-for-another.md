# A pending node whose address or memory was corrected was taken for another

> Area: moves, growth and room. Status: fixed.

**Found by.** A tester of changes of members.

**How it showed.** The repeated `replace` failed and marked its node as left. With another address, the log listed that node for good. The new node
also lacked the memory of the old.

**Cause.** A join compared whole entries, and `replace` copied only the roles.

**Fix.** The file keeps a hash of the place that a pending node was listed with. If the log has that place, the command tells it the new one (format
16). A join ignores memory, and a new node inherits it. `drain` removes a node that only the log still lists, and the status warns of a log node
without a vote.

**Cost.** While a node is pending the file has the field `enlisted_as`, which release 0.2.0 does not read. So it is [written only from format 16](pending-node-stops-an-old-one.md).

**Test.** `a_new_log_node_inherits_the_memory_and_may_be_corrected_in_the_file` in `crates/tools/roundhouse/tests/operate/members.rs`.
