# A job never ended, and the disk filled

> Area: the sampled matching, which is gone. Status: fixed.

**How it showed.** With no fault. 20,000 bids from loads that held light pairs, for carriers that held heavier ones, were acknowledged and
never published, even after a restart. The job pinned the log, and its messages took 32 MB of disk a second.

**Cause.** An audit invites both ends of each edge that would gain, and those then invite their partners, lightest pair first, up to a cap.
The bidders' own pairs took every place. So no pair that had to give way was ever sampled, and each pass repeated the last.

**Fix.** In an audit a load invites nobody, as it sends its pair anyway. That alone would leave the end of a job to four caps that know
nothing of each other. So after a fruitless pass an audit narrows to one edge in the whole grid, which no cap can cut from its pairs.
`measures/matching/src/audit.rs` has the argument.

**Cost.** Eight bytes more in each tally, which changes the messages between cells.

**Test.** `an_audit_ends_when_the_bidders_have_lighter_pairs_than_those_they_outbid` in `measures/matching/tests/rounds.rs` is the case.
`every_job_ends_even_if_only_audits_of_a_single_edge_get_through` in `measures/matching/tests/planted.rs` plants a cap that drops every wider audit.
