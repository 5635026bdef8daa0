# Keys and tokens within 64 MiB

## TLS towards clients

The gateway holds 10,000 connections by leaving their bytes in the kernel and peeking at them ([slow-clients.md](slow-clients.md)).
Ciphertext cannot be peeked at, so TLS does not fit under it.

| option | why, or why not |
|---|---|
| the kernel's TLS | it would keep that design, but the kernel that we test on does not have it |
| a second server, on hyper | two sets of caps and of behaviour to keep right |
| **decrypt each client into a loopback connection to the one server** | one file; it costs a copy, and buffers for each client |

We built only the last. By rustls's limits a stranger can make it hold about 90 KiB, with a handshake message of the largest
size that never ends. So these connections have a cap of their own, and the longest idle gives way. With 1,500 such strangers
on each of a node's two ports its peak was 20 MiB (`half_sent_handshakes` in `crates/roundhouse/tests/secure.rs`).

`bench dense --edges 1M --rate 50k --duration 10s` against nine nodes, at 435e125 in the test profile. These are single runs
on a busy machine, and the plain one settled for longer, so they show only that nothing is far off. All answers were right.

| | freshness p99 | saved p99 | largest peak | CPU of all nodes |
|---|--:|--:|--:|--:|
| plain | 123 ms | 6 ms | 25 MiB | 17.9 s |
| keys | 144 ms | 13 ms | 28 MiB | 19.0 s |
| keys, and 1,000 readers for 3 × 64 places | 167 ms | 35 ms | 27 MiB | 30.7 s |

Readers beyond the cap pay for a handshake each time. That is a real limit, and the manual says to use a proxy for thousands.

The same for 20 s on 120 nodes, with one worker paused and another killed, once each way under a load average of about 150.
All answers were right. One run each cannot tell how much of the difference in time is TLS, and how much the machine.

| | freshness p99 | median peak | largest peak | CPU of all nodes |
|---|--:|--:|--:|--:|
| plain | 172 ms | 12.6 MiB | 30.3 MiB | 95 s |
| keys | 754 ms | 14.3 MiB | 28.6 MiB | 123 s |

The memory budget sets nothing aside for TLS between nodes, and we have not tried it on a full cluster, or on 1,000 nodes.

## Between nodes

All nodes share one certificate. One for each would allow revoking a node, but a node that was broken into has had all the
data and a say in the log already, and every `add` would need an issuer's key, which is one more secret to keep.

Writing this showed that `add`, `drain` and `replace` listened on every address, with no check, even for a cluster on
loopback. They now follow the cluster's own setting.

## Decoders

Every decoder of a message or a file meets arbitrary or damaged bytes in a property test. What a measure reads *inside* a letter
or a checkpoint does not: those bytes have passed a checksum, and come from a node with the key. A node that sends well-formed
nonsense can stop another.
