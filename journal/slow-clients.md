# Slow clients wait outside the process

> Area: clients and operators. Status: current. Summary: why the HTTP server is our own

## The problem

P7 must hold "against many slow or half-sent requests". A gateway that shares its node has 8 MiB, and 10,000 readers may
keep their connections to just three gateways. `axum::serve` was the obvious start, so we measured it first.

## Options

`cargo run --release -p roundhouse-gateway --example crowd [-- hyper]`: the growth of anonymous memory, lowest to highest of
three runs, on a machine with a load average of 5 to 8.

| crowd | hyper, as `axum::serve` sets it up | our own, a task a connection (cf36cc7) | **and a lobby** (187602a) |
|---|--:|--:|--:|
| 3,000 idle after one request | 40.0–40.1 MiB | 2.9–3.1 MiB | 0.39 MiB |
| 3,000 with half a head | 48.7 MiB | 3.0 MiB | 0.16–0.18 MiB |
| 300 waiting for an answer | 3.7 MiB | 0.87–0.88 MiB | 0.83–0.84 MiB |
| 1,000 with 100 kB of a 1 MiB body | 113 MiB | 2.6 MiB | 2.0 MiB |
| one small request after another | 69–83 µs | 73–79 µs | 68–76 µs |

The last crowd is over our cap on uploads, so most of it is turned away; hyper keeps it all, and its figure includes the
bodies that axum collects.

- **hyper with a cap on connections.** At 14 to 17 kB each, the whole 8 MiB is 500 connections. We did not build it.
- **hyper behind a door** that hands it only whole requests. To know where a request ends, the door has to parse the head
  and the chunks. That leaves hyper only the writing of a status line, for 13 kB a waiting request, and puts two parsers on
  one stream, which is how requests get smuggled. We did not build it either.
- **Our own connections** (chosen), with hyper's parser, `httparse`, and axum for all above. A small request is only peeked at
  until all of it is there. A large body, and whatever of an answer the client does not take at once, go to a scratch file.
  The price is about 800 lines, and no HTTP/2. TLS needs state for each connection, and so stands [in front](security.md).

We guessed that an idle task and its registration would cost 0.7 kB, and it was 1.06 kB. The caps then added up to 11 MiB.
So waiting sockets moved to a poller of their own, where they cost 60 bytes. The extra system calls did not show.

## At a cap, the one who dawdles goes

A queue with timeouts lets anyone who fills it lock the others out for a timeout, again and again. So idle connections,
uploads, answers and long polls each have a number of *places*, and a newcomer takes that of whoever has gone longest
without progress. An upload that loses its place gets 503, never 408 or 429: it may be the repeat of an applied request.

One node with 150,000 edges (load average 33) was sent 8,000 half heads, 2,000 half bodies, 2,000 long polls and 300 requests
for `pairs` that were never read, all with 7 kB heads. Its anonymous memory went from 10.1 to 13.5 MiB. An honest lookup
right behind each wave took 1 to 493 ms, and an honest post 16 to 49 ms. Then 64 posts of 1 MiB at once all got 200, the
last after more than 4 s, and the node's peak was 31 MiB. A small write waits in the same queue as those, which is a miss.

Streams have since left this rule, as subscribers [evicted each other](bugs/subscribers-evict-each-other.md) under it.

## Half a request cannot always wait in the kernel

The kernel charges for all of a large packet until its last byte has been read. If that byte is the start of the next request, the
window may stay shut, and the rest never come. We suspected this only behind a large body, but a test that pipelines some
megabytes of requests, most of them small, stalled at its first try.

Closing such a connection is legal, but would fail clients that nearly always worked. Enlarging the socket's buffer only moves the
limit. So after each answer the server peeks once more, and takes a fragment that is already there out of the kernel, as an upload
(1e46c0f). A client that waits for its answers hardly ever has one.

## Arrow without Arrow's reader

We expected the library's reader to panic on damaged input, which would end a node. It did not, on any of 712 streams with one
byte flipped. But its reader and writer add 2.9 MB of code to a program, and nearly all of our program's code was resident
(10 MB of 11). So the gateway reads and writes its few flat columns with the library's metadata types alone.

## All of a gateway's caps

These caps are for a gateway of 64 MiB that is also a worker, in a cluster without keys.

| what | cap | at the cap |
|---|--:|---|
| a request's head | 8 KiB and 64 headers, on any gateway; 20 KiB for `…/updates`, so that any position fits | 431 |
| idle connections | 12,288, or what the limit on open files allows | the longest idle is closed |
| large bodies on their way in | 256 | the one stalled longest gets 503 |
| streams, such as `pairs`, `changes` and `subscribe` | 160, of which 128 may be subscribers | a new one gets 429, or the place of a client that has hung up or taken nothing for 5 s |
| followers of one vertex | 900, or 10,000 with 512 MiB and 20,000 open files. With keys those are 240 and 2,300 | a new one gets 429 |
| slow readers of other answers | 128 | the one stalled longest is cut off |
| claims waiting for their outcome | 1,024 | a new one is saved, and gets its 503 at once |
| reads waiting for a `min_batch` | 384 | the oldest gets its 503 early |

- A gateway that is no worker has four times these caps.
- On a node of over 256 MiB, further subscribers take the places of followers, up to half of those: about 5,000 with 512 MiB and 20,000 open files.
  They are sent every batch, but several at once, with a pause of 50 ms for each thousand of them.
- A node of 1 GiB or more, with several cores, answers lookups and writes of up to 1 KiB on up to eight further threads while it is busy. That needs connections that are kept alive.
  TLS is still handled by one thread.
- With keys, half of a gateway's memory goes to [TLS](../docs/security.md#proxies-browsers-and-many-clients). A worker then has half these caps, and another gateway two or three times them.
  Its connections are capped lower, at about 512 on a worker.
- Clients get at most three quarters of the node's limit on open files. All caps shrink if that limit is under 6,592, or under 26,368 on a gateway that is no worker.
  A large gateway with under 32,000 lowers its other caps, to keep the files of 10,000 followers.

A gateway speaks HTTP/1.0 and 1.1. Every line of a head, and between chunks, must end with CRLF; other framing gets 400.
Over TLS, a stream for HTTP/1.0 is first collected on the gateway's disk, and sent with its length. Only four of over 1 MiB are served at once, so set a proxy to HTTP/1.1.
