# A message between cells of over 6 MiB would have stopped its graph for ever

> Area: memory. Status: fixed.

**How it showed.** By reading: the matching's quotas keep its largest message just under a frame in all but perhaps one case, and nothing checked that. With a measure that pads its messages, no batch was published.

**Cause.** The network drops a frame that is too large. The receiver asked for the message again, and the answer was dropped too.

**Fix.** A message of over 4 MiB that is asked for again is sent in parts. So no size stops a job, whatever the measure.

**Cost.** A message that no frame holds comes about 150 ms late, as it is first missed. The workers' messages have changed.

**Test.** `a_message_that_no_frame_holds_still_arrives`, in `sim/tests/moves/flawed.rs`.
