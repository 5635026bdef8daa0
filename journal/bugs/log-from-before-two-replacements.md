# A log from before most of its nodes were replaced could not be recovered

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** Two of three log nodes were replaced. Later the only log left was the third's, from before that. After `force-recovery` it waited for ever.

**Cause.** That log still named the two old nodes as voters, and a change of voters needs a majority of the old ones.

**Fix.** In a forced recovery that has not begun, once every log node that was not given up has answered, the one with the longest log appends an entry
that makes the configuration's log nodes the voters. It does so only if half of its own or more have left, when nothing else could ever end the wait.
The recovery then goes on as usual, and the replacements are made again on the board.

**Cost.** None.

**Test.** `a_log_from_before_two_replacements_goes_on_with_the_new_nodes` and `an_old_log_goes_on_with_two_new_nodes_if_the_power_fails_or_another_recovery_is_forced` in `sim`.
