# A gateway that had heard a second log asked the leader without end

> Area: the log, disks and recovery. Status: fixed in part.

**Symptom.** `a_second_log_that_is_restarted_before_it_hears_the_cluster_overrules_nothing` never ended: a gateway asked the leader for news again and again, and no time passed.

**Cause.** It had heard of a later index than the leader's log had, so it threw each answer away as outdated. Its catalogue then kept another version, and so the leader answered the next call at once.

A pause after such an answer ended that. But the gateway still showed the second log's graphs and results, until the cluster's log had passed that index.

**Fix.** Each call names the last entry that the gateway has heard of, with its timeline. A leader whose history lacks that entry proves that it still leads, and answers as to a gateway that has heard nothing.
The gateway then ends all its graphs with a 503, forgets its bookmarks, and takes that answer (`gateway/src/course.rs`).

| the gateway has heard | the leader is | what it does |
|---|---|---|
| a lone log | a group's | It starts over at once |
| a group's log | alone | It takes that for no answer, as that is the second log |
| either | of the same kind | It starts over after 10 s of such answers. A witness has stopped a log on old disks by then, so nothing of that is shown |

To start over at every such answer is simpler, but would show a second log's results in place of the cluster's. A bookmark would not do in place of the timeline, as it misses graphs and results that no request has made.

**Cost.** Up to 6 bytes in a call, and 8 in its answer.

**Test.** `a_gateway_that_has_heard_a_second_log_forgets_its_graphs_and_results` in the simulation.
