# A live archive hid a dead one

> Area: backups, the commands and Python. Status: fixed.

**Found by** an outside test of the operator's tools.

**How it showed.** Two graphs had an archive each. 40 s after one follower was killed, the lag was 0.35 s, and nothing warned.

**Cause.** The status had the lag of the freshest, so that an archive which had been replaced would not warn for ever.

**Fix.** It has that of the stalest. An archive no longer counts once another has begun after its end.

**Cost.** Whoever retires one of two archives has to run `backup --unfollow`.

**After a restart** the log nodes knew just the live archives. From format 18 the log lists up to eight, and notes when a follower has been silent for 5 s, and when it is back. That takes one entry for each such change.
A restarted leader also keeps the log for each listed archive, and not only for the first that it hears.

**Tests.** `a_live_archive_hides_no_dead_one_unless_it_has_taken_its_place` in the sequencer. `test_the_dead_one_of_two_archives_is_warned_of` and `test_an_archive_that_begins_after_a_dead_one_takes_its_place_for_good` have the restart.
