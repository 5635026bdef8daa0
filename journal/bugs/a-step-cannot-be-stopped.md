# A dropped graph's job went on, and its node started no other cell

> Area: the matching. Status: fixed. Summary: No step of a matching asked whether it was still wanted

**Who found it.** An outside test of the matching in release 0.4.0.

**How it showed.** A graph with a job of minutes was dropped. Its node still spent a core on it, new graphs there had no result, and the cells of a killed node were not taken over.

**Cause.** A step was told to end only through its temporary files, which a matching does not have. The supervisor waited without limit for the memory of every stopped cell.

**Fix.** `end_if_unwanted` unwinds out of a step from any depth, so a loop needs one line and no way to return an error. The searches, scaling and the auction's whole solve call it. It changes no result, so it holds in format 17 too.
The supervisor still waits for a stopped cell, as its room may have been given away, but for ten seconds at most. It then starts the other cells, and does not report the placement as followed until the memory is back.

**Cost.** A few nanoseconds for each event of a search. If work hangs for over ten seconds, as on a stuck disk, the cell that got its room runs beside it.

**Tests.** `every_method_asks_often_whether_its_job_is_wanted_and_ends_at_the_first_no`, and `a_copy_that_does_not_end_is_waited_for_only_so_long` for the supervisor.
