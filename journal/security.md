# Keys and tokens within 64 MiB

> Area: clients and operators. Status: current. Summary: keys and tokens within 64 MiB

## TLS towards clients

The gateway holds 10,000 connections by leaving their bytes in the kernel and peeking at them ([slow-clients.md](slow-clients.md)).
Ciphertext cannot be peeked at, so TLS does not fit under it.

| option | why, or why not |
|---|---|
| the kernel's TLS | it would keep that design, but the kernel that we test on does not have it |
| a second server, on hyper | two sets of caps and of behaviour to keep right |
| **decrypt each client into a loopback connection to the one server** | one file; it costs a copy, and buffers for each client |

We built only the last, at first on tokio-rustls (last in 1ad47ad). By its limits a stranger could make a gateway hold about 90 KiB, so one
kept only 64 such clients, or 400 with a node to itself. The longest idle gave way.

`bench dense --edges 1M --rate 50k --duration 10s` against nine nodes, at 435e125 in the test profile. These are single runs
on a busy machine, and the plain one settled for longer, so they show only that nothing is far off. All answers were right.

| | freshness p99 | saved p99 | largest peak | CPU of all nodes |
|---|--:|--:|--:|--:|
| plain | 123 ms | 6 ms | 25 MiB | 17.9 s |
| keys | 144 ms | 13 ms | 28 MiB | 19.0 s |
| keys, and 1,000 readers for 3 × 64 places | 167 ms | 35 ms | 27 MiB | 30.7 s |

Readers beyond the cap paid for a handshake each time. The next section lifts that cap.

The same for 20 s on 120 nodes, with one worker paused and another killed, once each way under a load average of about 150.
All answers were right. One run each cannot tell how much of the difference in time is TLS, and how much the machine.

| | freshness p99 | median peak | largest peak | CPU of all nodes |
|---|--:|--:|--:|--:|
| plain | 172 ms | 12.6 MiB | 30.3 MiB | 95 s |
| keys | 754 ms | 14.3 MiB | 28.6 MiB | 123 s |

The memory budget sets nothing aside for TLS between nodes, and we have not tried it on a full cluster, or on 1,000 nodes.

## Ten thousand clients with TLS

rustls also has an interface with no buffers of its own. On it an idle client costs 4.6 kB, and only the few that hold half
a record cost more. That makes 512 clients for a gateway that is also a worker, and 3,200 for one that is not.
`crates/node/gateway/tests/tls.rs` fills a gateway, has every client stall in a record, and counts the heap.

`bench dense --edges 1M --rate 50k --duration 15s --readers 10000 --read-every 5s`, against 15 nodes of which four are only
gateways, under a load average of 40 to 60. The keys and the benchmark are the new ones in both rows. All answers were right.

| gateways | lookups p99 | their CPU | their largest peak |
|---|--:|--:|--:|
| f4fe8a1, with a handshake for each lookup (one run) | 23 ms | 21.1 s | 18 MiB |
| **without buffers** (three runs) | 25, 21, 49 ms | 10.0, 10.4, 12.2 s | 22 MiB |

**With `--read-every 2s` the benchmark did not finish**, although it does without TLS (p99 33 ms). Its one process
did not get the CPU for 5,000 handshakes a second. Its clients then ask a second gateway after 500 ms, which is another
handshake, and so the connections passed the cap and stayed there. The gateways were under half busy. We have not tried it
with readers on machines of their own.

What we got wrong on the way:

- We first left half a record in the kernel, as the plain server does with half a request. A 1 MiB upload then stood still: Linux
  charged the 14 kB that were left of a large packet as 130 kB, and closed the window. The plain server had the same bug with
  half a chunk's line, and a body in small chunks hung in four runs of four. Both now read what there is.
- With a cap on the stalled, all clients could still read a piece before the displaced ones ran and freed theirs: 11 MB
  for a share of 4 MiB. Now they take turns.
- We blamed our own code for slow handshakes, but a profile was three quarters P-384. The certificate library made such keys by
  default, and a server that knows the curve makes every client start again with it. Now there are only P-256 and X25519.

## Between nodes

All nodes share one certificate. One for each would allow revoking a node, but a node that was broken into has had all the
data and a say in the log already, and every `add` would need an issuer's key, which is one more secret to keep.

Writing this showed that `add`, `drain` and `replace` listened on every address, with no check, even for a cluster on
loopback. They now follow the cluster's own setting.

## What an outside test got past

**Strangers evicted a subscriber.** Every cap gave way to the newest client, and 70 malformed requests without a token were newer than a
quiet subscriber. Refusing strangers at a full cap would lock everyone out, since each connection is a stranger until its first head has
arrived. So all caps (idle connections, queues, uploads, downloads, TLS sessions) now share one rule, in `node/gateway/src/places.rs`: strangers have
what token holders leave, at least an eighth of the cap, and displace only each other. The TLS front learns of a token by looking at the
plaintext that it passes on, which needs no state and no channel back from the server.

**A web page could reach the loopback default**, by DNS rebinding. `Host` and `Origin` are now checked where there are no tokens. Names
without a dot are let through, because scripts that write `Host: x` and containers' service names are common, and nobody can register one.
Whoever controls name resolution on the local network could still use such a name, so it now passes [only where no browser has sent it](bugs/placeholder-host.md).

## Details of tokens and proxies

A line of `limited.tokens` ends with `tenant=NAME`. The tokens of lines without it share their producers with one another and with the tokens for all graphs.
A producer that moves to another tenant may repeat its last request and go on counting. Revoke its old token first, or a delayed copy of an earlier request could be applied again.

- **Tokens** need no restart: a gateway follows its token files within two seconds. A file may have several lines, so add the new token, move the clients over, and delete
  the old one. A word that begins with `#` begins a comment. Streams of a revoked token are cut off. At first a gateway kept the tokens that it had while any file was unusable, which [stopped all revocation](bugs/bad-token-file-stops-revocation.md).

- **A proxy** on the gateway's host may end TLS in its place. With no `gateway.pem` and an `http` address on loopback, a gateway demands tokens over plain HTTP.
  Any proxy must pass the bodies of errors on unchanged, because clients tell a gateway's refusal from a proxy's by its body. In nginx, leave `proxy_intercept_errors` off.
- **Browsers.** A gateway without tokens answers 403 to a request from any page but its own console. Against DNS rebinding, it also checks `Host`: call it by its address, as
  `localhost`, by a node's host, or by a name in `gateway_names`. A program may also give any word without a dot or a port, as in `Host: x`.
- **Connections.** A gateway of 64 MiB keeps about 512 TLS connections if it is also a worker, and 3,200 if it has no other role, as from 48 nodes up. Each takes three
  open files. Beyond the cap, the one that has been idle longest is closed. Leave a margin, as clients that are kept waiting open further connections.
- **Clients without a token** displace only each other. A flood of them can delay a new connection, but cannot end one that has shown a token.
