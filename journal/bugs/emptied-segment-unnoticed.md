# An emptied segment of the log went unnoticed for over a minute

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** The newest segment of a follower's long log was emptied in place, and one more write followed. The cluster stayed
healthy.

**Cause.** The next append landed at the file's new end, so there were good headers at the first and the last offset again. Only reading the
whole log back could find the loss.

**Fix.** The store remembers each segment's length. An append fails if that has changed, and the scrub checks it, and the indexes in the two
headers.

**Cost.** None.

**Test.** `an_emptied_segment_is_noticed_although_it_is_written_to_again` in `consensus`.
