# Loading files, and what it costs the nodes

> Area: clients and operators. Status: current. Summary: loading files, and what it costs the nodes

## What is saved when a load stops

An acknowledged row cannot be taken back, and a request holds at most 1 MiB. So a large file cannot be atomic, and the
user has to be told what happened. These options were weighed on paper.

| option | why not |
|---|---|
| Several producers in parallel | Rows would apply out of order, which is wrong for a file with deletes, and what is saved would be a set with holes. |
| Check the whole file first | It is impossible on a pipe, and a full cluster or a lost quorum stops a load halfway all the same. |
| Leave the checking to the gateway | Its refusal takes up to 17,475 good rows with it, and counts lines from the request's start. |
| **One producer, in order, checked by the gateway's own function** | Chosen. What is saved is one number, and `--skip` goes on from it. |

One producer was fast enough at first. Three million random edges among 150,000 vertices a side, into three nodes, until a result showed
them, in seconds, with a load average near 60 on 32 cores:

| CSV | gzipped CSV | Parquet | a Polars frame, from Python |
|---|---|---|---|
| 1.7, 1.7, 1.7 | 1.7, 1.7, 1.6 | 1.8, 1.8, 2.8 | 3.6, 3.1, 2.9 |

Sending the rows in doubt again under a new name looked harmless at first, as a repeated insert changes nothing. But the first
attempt may wait in a paused gateway, land after the rest of the file, and undo its deletes. So `--settle` repeats the request
under its old name and number.

Writing `load -` for quiet pipes showed a bug in the Rust client. A cluster forgets a producer after an hour, and would then
have refused its every request with 409. Both clients now take a new name after half an idle hour.

## Two requests at a time

One producer stopped being fast enough: large nodes take 5 million updates a second, and `load`, `restore` and Python sent 1.2 to 1.8 million. A request of 14,500 rows
takes at least 5.2 ms, of which 1.3 are fixed and the rest are uploading, parsing and copying to the replicas. Those stages and the client's encoding all waited for each other.

| option | outcome |
|---|---|
| Several producers | What is saved would have holes, as above |
| Larger requests | They have 1 MiB at most, and only the fixed quarter would shrink |
| Producers that take turns, each naming the request to follow | Keeps the order, but needs a new field, and `--settle` a list |
| **The same producer sends n + 1 while n is under way** | Built. The log already applies numbers only in order, so the leader just waits where it refused |

- A repeat of n gets 409 once n + 1 is applied. The client then repeats n + 1, whose receipt proves both. The first version did so after any 409. With `--settle` and another file, that would have applied n + 1.
- After a refusal of n, the producer takes a new name. Or n + 1 could land behind whatever got the number n next.
- Only a full request is followed early. So the sum of both requests' rows is enough to cut them again, and `--settle` keeps its form.
- A file's requests are always filled. At first they were cut after 20 ms without rows, like a pipe's, so a starved reader lost the overlap.
  That failed `a_load_that_has_left_two_requests_in_doubt_…` once in seven runs of all tests.

All figures are of the dev profile, with three nodes and the client on three cores of a busy machine. Inserts are limited by the nodes' CPU there, so the first two rows send deletes
to an empty graph, in alternating runs. The others are single runs.

| | before | after | by what |
|---|--:|--:|---|
| 4M rows of Parquet into nodes of 3 GiB, s | 3.0, 3.1, 2.8 | 2.2, 2.0, 2.1 | two requests, and encoding on its own thread |
| the same with 64 MiB | 3.4, 2.8, 3.2 | 1.7, 2.0, 1.9 | |
| reading 4M priced rows of Parquet, CPU-s | 4.0 | 3.0 | fetching 512 edges' places in the table of repeats at once |
| the same as CSV | 3.9 | 2.7 | that, and splitting lines without quotes by `memchr` |
| 4M rows of two long numbers as CSV | 1.6 | 1.4 | that splitting, and a short way for plain digits |
| 2M priced rows of UUIDs as Parquet | 3.8 | 2.6 | a keyed hash of 128 bits in place of a dictionary of names |
| `matching --pairs` of 400,000, the command's CPU-s | 0.11 | 0.02 | copying lines. Since text ids it had made two strings of each |

What is left: a commit still waits for the one before, which by the times above allows about 4 million rows a second. One thread reads 1.4 million priced rows a second, and 0.7 million with UUIDs.
Its profile is flat, so the next step is to parse blocks on several threads. 200,000 pairs with UUIDs take the nodes 1.1 CPU-s, over ten times as much each as numbers, mostly in calls for names.
A backup takes 1.2 µs an edge, and 4 with UUIDs.

## A node pays for code that it never runs

Nodes run from the same binary, and its mapped pages count against their 64 MiB. We expected Parquet and its codecs to cost a node
nothing, since it never calls them. That was wrong. An idle node's resident memory in KiB, over three runs of three nodes:

| build | size of code and data | resident |
|---|--:|--:|
| without the commands | 11.3 MB | 11,400 to 11,664 |
| with them | 13.6 MB | 12,108 to 12,640 |
| with them, a few commits later | 13.8 MB | 12,136 to 12,772 |
| the same, unmapping the code after the start | 13.8 MB | 10,404 to 10,776 |

Linux maps 64 KiB around each page that is touched, and a node had 7,420 of its 8,572 KiB of code resident before the commands
came. So a node now unmaps its file's pages once it has started, and only those that it goes on using come back. The gain lasts
under work: after the load above and some reads, its mapped files took 9,568 to 9,748 KiB against 11,308 to 11,392 (two runs). A
second binary for the commands would have avoided the growth too, but a user would have had two to install.

Parquet is read without Arrow's arrays, and without Brotli. In a release build `parquet` took 12 s and the C of `zstd` 15 s, side
by side. Zstandard stays because Polars writes it by default. Of 600 small Parquet files with one byte changed at random, none
crashed or hung a load. But 411 loaded without complaint: they had no page checksums, which are checked only where a writer has
added them.
