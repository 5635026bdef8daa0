# A forced recovery never asked the standby that the leader had chosen

> Area: the log, disks and recovery. Status: fixed.

**Found by** an outside test of the log.

**How it showed.** The first standby had been replaced, and then the log nodes lost their disks. The recovery went on from a stale log, or from none, while the new standby ran and had everything.

**Cause.** It asked the log nodes, the standbys that the configuration foresees, and the members of the longest log. Only the lost logs named the new standby.

**Fix.** Before a generation begins, every other node is asked whether its folder has a log (`recovery/search.rs`), and those that have are swept like any member. If the survivors are no majority of the longest log's
voters, a silent node is waited for until it is named as lost. Otherwise it can have more only if a survivor is an old copy, and gets 5 s. `replace` tells every node of a lost member, too.
At first the voters were counted again after the keeper had appointed new ones, so a recovery that half had survived still waited for a dead gateway. An appointment now ends the search.

| other option | why not |
|---|---|
| a node with log files always starts its log, and speaks up | nobody would wait for it if it started late, and every former standby would sweep and hold a cluster state for ever |
| ask every node for its report | that starts a log on each, and a full worker has no memory for one. It is done only beside nodes of 0.4.0 |
| the voters in the placement | that is in the lost log too |

**Cost.** A recovery that has lost most voters waits for every node that was not named. With `log_standbys` turned off, a former standby gets only the 5 s.

**Tests.** `a_forced_recovery_finds_the_standby_that_only_the_lost_logs_name` and its neighbour.
