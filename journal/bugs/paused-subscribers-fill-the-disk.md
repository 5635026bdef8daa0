# Paused subscribers filled the disk, and the log stopped

> Area: the gateway and keys. Status: fixed.

**Found by** a test of [the fix that caused it](slow-subscribers-stop-a-fast-one.md). No release had it.

**How it showed.** On a disk of 400 MiB, 4,000 subscribers stopped reading. In 6 s no byte was free, and every write got 503 for 110 s. When 49 in 50 had hung up, still only 1 MiB was free.

**Cause.** The stash had no cap and never looked at the disk. A file of 16 MiB went only with its last slot.

**Fix.** Each of a gateway's stashes may take a quarter of the disk's reserve, and at most half of what is left beside the log's. The leader keeps the room for checkpoints and deletes above that reserve.
It may take more only while half of the disk and the reserve stay free. At the cap, the client that has taken nothing for longest loses its bytes, and finds itself cut off when it reads on. Past half of the cap, streams fetch only a handful ahead.
Once the files take twice their contents and one file more, the emptiest is copied into the gaps of the others.
The same run now leaves 238 MiB free with every write accepted, and 358 MiB once 49 in 50 have gone.

| option, weighed on paper | why not |
|---|---|
| Take all that is free above the reserve | That is where the next checkpoint goes, and a gateway does not know its size |
| Only ever a part of the reserve | That is 10 MiB on an empty disk of 400, or 80 paused subscribers |
| Punch holes for freed slots | Not every file system can, and each hole is a discard on the log's device |

**Cost.** On a disk that is over 40% full, a stash has a fortieth of it and at most 256 MiB, which is some 2,000 paused subscribers. Each write to a stash's files looks at the disk's space.
Gateways that share one disk each take their part, so together they can pass the reserve, though never reach the log's. Uploads and answers of a known length have files and caps of their own, as before.

**Tests.** `it_leaves_half_of_the_disk_…` and `a_few_slow_clients_keep_…` in `stash.rs`, `followers_that_never_read_…` and `a_follower_that_never_reads_…` in `followers.rs`, and those of `backlog.rs`.
