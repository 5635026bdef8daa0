# A live archive hid a dead one

> Area: backups, the commands and Python. Status: fixed in part.

**Found by** an outside test of the operator's tools.

**How it showed.** Two graphs had an archive each. 40 s after one follower was killed, the lag was 0.35 s, and nothing warned.

**Cause.** The status had the lag of the freshest, so that an archive which had been replaced would not warn for ever.

**Fix.** It has that of the stalest. An archive no longer counts once another has begun after its end.

**Cost.** Whoever retires one of two archives has to run `backup --unfollow`.

**What is left.** The log notes only whether there is an archive. So log nodes that have restarted know just the live ones. The log would have to list them, which has not been tried.

**Tests.** `a_live_archive_hides_no_dead_one_unless_it_has_taken_its_place` in the sequencer. `test_the_dead_one_of_two_archives_is_warned_of` is expected to fail after a restart.
