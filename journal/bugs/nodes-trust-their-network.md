# A flood from many addresses delays connections between nodes

> Area: the gateway and keys. Status: fixed in part.

**Found by** a review of the manual's limits.

**How it shows.** A node keeps 256 connections that have yet to say who they are. If no address has 64 of those, a new one waits up to half a second for each 256 that are ahead of it. Connections that are open go on.

**Cause.** Until its handshake, a node looks like any stranger.

**Fix.** A stranger that has had its turn in vain goes on counting for its address, until the node has had free places for 10 s. So the addresses of a lasting flood reach 64, and then make way at once.

| a new node's first answer, beside 2,000 silent connections that come again at once | before | 1 s into the flood | 12 s | 38 s |
|---|--:|--:|--:|--:|
| from 5 addresses | 3.3 to 3.5 s | 0.19 s | 0.17 s | |
| from 16 | 3.4 to 3.6 s | 0.79 s | 0.21 s | |
| from 64 | | 3.2 s | 0.17 s | |
| from 250 | | 3.2 s | 3.4 s | 0.16 s |

These are single runs on loopback, with the flood in the nodes' own thread.

**Cost.** The counts of up to 1,024 addresses, only during a flood. Such a flood is then taken and closed as fast as it comes, as one from a single address always was.

**What is left.** A flood holds nodes up for an eighth of a second for each of its addresses, and for good if it has over 1,024 of them. To end the oldest at once would end a real node's handshake in any flood that brings 256 connections within a round trip, and also when a thousand nodes start together. To keep all would pass the cap on memory.
Places for the members' addresses would help only where those are known beforehand, which a new node's and a command's are not. That was not tried.

Three more limits are by design, and [the manual](../../docs/security.md) has them: `node.pem` allows everything, disks and backups are not encrypted, and certificates do not expire. No change to them was tried.

**Test.** `a_lasting_flood_from_many_addresses_soon_makes_way_…`. `a_flood_from_hundreds_of_addresses_makes_way_at_once` is expected to fail.
