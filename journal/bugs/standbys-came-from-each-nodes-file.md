# Each node worked the standbys out from its own file

> Area: moves, growth and room. Status: fixed.

**Found by.** A tester of the log and the disks.

**How it showed.** After a `replace` onto the standby's machine, that machine had two of three votes, and acknowledged writes alone. After an `add`, a
leader with the older file forgot a lent vote, and let `drain` stop the voter. An unfinished `replace` froze all lending.

**Cause.** Standbys were chosen at each process's start, and by the founders' machines. And nothing said whose vote a standby had, so a fourth listed
log node made that ambiguous.

**Fix.** Any member of the log that the placement does not list as a log node is a standby. The leader chooses one from the cluster state, and notes
the lender there (format 16). Any node starts its log when another calls on it. `replace` refuses the machine of a standby that has another node's
vote, and takes turns with lending.

**Cost.** In format 15 an unfinished `replace` still holds up lending. A standby that its own file does not foresee has a plain worker's buffers until
it restarts.

**Test.** `a_node_that_no_running_nodes_file_makes_a_standby_takes_a_vote_and_hands_it_back` and the three after it, in
`crates/testing/sim/tests/members.rs`.
