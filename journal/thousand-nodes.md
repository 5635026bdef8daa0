# A thousand nodes on one machine

```sh
roundhouse up --nodes 1000 --dir /tmp/big
roundhouse bench dense --edges 5M --rate 100k --duration 12s --settle 2s --quality-samples 1 --cluster /tmp/big
```

The first try (ef7c701, on 32 cores that had other work too) started in 6.3 s with 1,460 threads, 3,445 under load. It idled at 2.2 cores,
all of it heartbeats. Every result was correct, in 6 rounds, with a freshness p99 of 0.8 s.

## What broke: the log's leader reached 88 MiB

That breaks P7, and no smaller cluster had shown it. A relay's call to the log gathered its updates *while* it waited for more, so each waiting
call held up to half a megabyte, and there are 2√N relays. The memory of a log node grew with the grid.

A call now waits first, holding nothing, and then reads in one of two turns. That brought the leader to 54 MiB and the followers to 25. The rest
was the leader's requests in hand, which it also holds once for each of four followers, so those are now capped at 8 MiB instead of 16.
The highest peak of any node was then 36 MiB. Each of these figures is one run.
