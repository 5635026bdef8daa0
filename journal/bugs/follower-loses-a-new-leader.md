# After `replace`, the follower never found the new leader

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** An outside test of the operator's tools found it. It archived nothing more, and the status had no warning.

**Cause.** It learnt addresses only from the leader, so it could not reach one that had joined since its last round.

**Fix.** It asks any log node for the addresses, and reads the configuration again if that has changed.

**Cost.** None.

**Test.** `test_a_follower_finds_a_leader_that_has_joined_since_its_last_round`.
