# A follower with a mistyped `--graph` archived nothing

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** An outside test of the operator's tools found it. The status was content, `restore` said that the graph had been dropped, and `history` later lacked its updates without a warning.

**Cause.** A graph that the flags left out was ended as if it had been dropped.

**Fix.** The follower refuses to start if its flags leave out a graph that the archive has and the cluster still has.

**Cost.** To follow fewer graphs takes a new place.

**Test.** `test_a_follower_does_not_take_a_graph_that_its_flags_leave_out_for_dropped`.
