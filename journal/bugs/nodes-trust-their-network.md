# A flood from many addresses delays connections between nodes

> Area: the gateway and keys. Status: open.

**Found by** a review of the manual's limits.

**How it shows.** A node keeps 256 connections that have yet to say who they are. If no address has 64 of those, a new one waits up to half a second for each 256 that are ahead of it. Connections that are open go on.

**Cause.** Until its handshake, a node looks like any stranger.

**Why it stays.** To end the oldest at once would end a real node's handshake in any flood that brings 256 connections within a round trip, and also when a thousand nodes start together. To keep all would pass the cap on memory.
Places for the members' addresses would help only where those are known beforehand, which a new node's and a command's are not. No code was tried.

Three more limits are by design, and [the manual](../../docs/security.md) has them: `node.pem` allows everything, disks and backups are not encrypted, and certificates do not expire.

**Test.** `a_flood_from_hundreds_of_addresses_makes_way_at_once` is expected to fail.
