# Slow subscribers stopped a fast one, and a short pause cut half of them off

> Area: the gateway and keys. Status: fixed in part.

**Found by** an outside test of the gateway.

**How it showed.** On a gateway of 512 MiB, sixty subscribers took a snapshot at 150 KB a second. One that read at once then lacked a batch for over 100 s, and was sent nothing.
When 500 subscribers all stopped reading for 4 s, 248 were closed without a `dropped` event.

**Cause.** One for both: whatever waited for a client had scratch files of its own, so only a few members of [the crowd](../gateway-threads.md#subscribers) could be behind at once.
A member kept one of 40 turns for as long as its client took for a long text. One whose socket was full took a place among the slow readers, and displaced the oldest. Followers of one vertex did the same, and so did clients of the TLS front.

**Fix.** Pages and unsent bytes now share a few files, in slots of 16 KiB (`stash.rs`). So being behind takes no open file, and at first had no cap but that on the clients themselves, which [filled disks](paused-subscribers-fill-the-disk.md).
A member holds a turn only while a piece is being made, and the graphs take turns at that. It fetches only a handful ahead. Snapshots and long changes still go a few at a time, each kind apart, but a member that is found to wait for its client goes on without its turn.

| option, weighed on paper | why not |
|---|---|
| Keep half of the turns for changes | Slow readers of one large batch would hold those |
| Drop the slowest holder when another waits | It may be well within its minute |
| Fetch the whole text to a file during the turn | A snapshot can be gigabytes, and each batch has another |
| No turns at all | Thousands that come at once would share the gateway evenly, and all their snapshots would expire |

**Cost.** A member that is behind takes about 5 KiB more, which has no share of the cap, and some 130 KiB of disk. With 4,000 that read nothing, a node of 512 MiB peaked at 76 MiB, and had 540 MiB in 35 scratch files.

**What is left.** A long text is still fetched for each member, which takes the gateway's CPU however fast its clients are. When 4,000 were given 20,000 changes at once, the last had them after 12 s.
With text ids, the last of 1,000 had been sent nothing after 40 s. Letting all go at once was tried first, and the last of 4,000 then lacked its batch after 100 s. Sharing such texts on disk should end this, and was not tried.
`subscribers_share_one_fetch_of_a_long_text` is expected to fail.

**Tests.** `all_followers_may_stop_reading_at_once_and_none_is_cut_off`, `members_take_turns_for_long_texts_but_a_slow_one_holds_nobody_up_and_loses_nothing`, and those of `stash.rs`.
The second replaces a test of the old rule, by which a member that took nothing for 5 s was dropped.
