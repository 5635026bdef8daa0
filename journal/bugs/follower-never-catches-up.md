# A log node with an empty disk never caught up: "the log's state is too large to send"

> Area: memory. Status: fixed.

**How it showed.** Three nodes with manual batches took 750,000 small requests to 100 graphs. The saved ledger had 7.2 MB. A follower
that lost its disk then stayed behind for ever, so saved updates had two copies and not three.

**Cause.** The saved state went to a follower in one frame, and a frame has at most 6 MiB. A node that mends a damaged log asked for it in one frame too.

**Fix.** Both send it in pieces of 512 KiB (`log/consensus/src/pieces.rs`). Each piece names its whole by place, length and checksum, so pieces of
two states are never joined. [The ledger is also smaller](ledger-passes-cap.md).

**Cost.** The log nodes' messages have changed. A state takes one round trip for each piece.

**Test.** `an_emptied_follower_catches_up_with_a_state_larger_than_a_frame` and `a_lost_cut_that_is_larger_than_a_frame_is_fetched_without_a_leader`, in `log/consensus/tests/group/disks.rs`.
