# After a pause, a leader handed over for a slow disk that was not slow

**How it showed.** A pause of the leader's computer fell into a write of the log. The leader then gave way, and the status blamed its disk for a minute.

**Cause.** The write's time was read from the clock, and so included the pause.

**Fix.** Each look at the write adds no more than the time that was meant to pass since the last.

**Test.** `a_pause_of_the_leaders_whole_computer_is_not_taken_for_a_slow_disk`.
