# How the runs at full size were made

> Area: testing and measuring. Status: current. Summary: The commands and caveats of the benchmark on billions of edges, on several machines and during growth

[The benchmark's guide](../docs/benchmarking.md) defines the figures.

## Billions of edges

The other workloads keep their whole graph, several times over. `planted` is a formula with a known optimum, and keeps nothing for
an edge. Its line `of optimum` holds every result against that optimum. It is slightly pessimistic, by the edges that are deleted
for the moment.

    roundhouse bench planted --edges 2B --gateways a:7400,b:7400,c:7400 --duration 10m
    roundhouse bench planted --edges 2B --gateways a:7400,b:7400,c:7400 --duration 1m --storm-pairs 100k --storm-every 10s --hub right

With `--hub right`, the hub leaves after 5 s and then returns. The first run loads the empty cluster. A later one with the same `--edges`, `--seed`, `--weighted` and `--uneven` finds from the digest where
the last was left, and goes on from there. A run that dies leaves a graph that cannot be taken up, so **give every run the same `--trail FILE`**: the next then mends it
first. To load from several machines, first run `--load-part 1/3`, `2/3` and `3/3` on them. A part can
be sent again. Route graphs are not taken up, so drop `routes` and create it anew before another run with `--routes`.

Each reader takes an open file, and each claim that waits up to three. Claims for which no files are left are sent late, and their latency still counts from when they were due.
Beyond 2,000 readers, each asks one gateway for 2 s before it tries another. So their lookups are slower than a usual client's while a gateway is down.

Every result's digest and edge count are checked. So are all pairs of the first and the last, and in between those of a sample of the
loads, on which churn and pair wait are measured too.

## Priced edges on several machines

With `--weighted`, `planted` has prices that prove its optimum, and greedy gets 0.91 of that. `--uneven` puts half of the traffic on a hundredth of the loads.
The benchmark cannot see other machines' processes, so `peers/machines.py` watches those, and prints one table for several runs.

    peers/machines.py config ash,birch,cedar,… --workers 8 --worker-mib 3500 --set '{"keys": "keys"}' > config.json
    peers/machines.py watch /var/lib/roundhouse > usage-ash.jsonl &           # on each machine, beside its nodes
    P="planted --weighted --uneven --edges 2B --gateways ash:7400,birch:7400,cedar:7400"
    roundhouse bench $P --load-part 1/3                                       # and 2/3 and 3/3, on three other machines
    roundhouse bench $P --duration 2m --claims --claim-tick 400ms --readers 10000 --trail trail --json > calm.json
    peers/machines.py report calm.json --usage usage-*.jsonl

One machine sends and checks the stream. It keeps every change of the pairs until the run ends, so prefer several short runs to a long one.
Make the faults yourself, once a run has said `streaming`. The table lists each long gap with its second. [The journal](priced-target.md) says what this graph does not test.

## Where the time goes

Start the nodes with `RUST_LOG=info,openraft=off,stopwatch=debug`, and keep each machine's messages in a file. Every cell then says what it did in each job.

    peers/timeline.py calm.json messages-*.log

That prints when the machines finished each phase, what the cells waited for, and why the slowest was slow. [The journal](where-the-time-goes.md) has it for 2 billion edges.

## Cells of that size on one machine

A small `planted` has far fewer vertices in a cell than a large one, and so hides what checkpoints and takeovers cost. With `--degree 9`, each of two cells has
about the edges, vertices and updates of one at 2 billion edges on 600 machines, but a far larger view. In these flags, `twins` are the two replicas of a cell, and this kills both:

    roundhouse bench planted --edges 15M --degree 9 --rate 3700 --nodes 5 --twins on --memory 256MiB --duration 90s --fault kill --victim twins --fault-every 30s

## Growing

    crates/testing/bench/growth.sh room 3 12               # the edges that fit before and after `add`, and in a new cluster of 12
    crates/testing/bench/growth.sh gap 32 128 12M 100k     # the usual report, for a stream during which 96 nodes are added

## Judging a run

To judge a benchmark, let the checker read while that writes. Allow 5 GiB for 20 million edges:

    roundhouse-check beside --gateways a:7400,b:7400,c:7400 --writes writes.jsonl --record run.jsonl &
    roundhouse bench dense --edges 50M --gateways a:7400,b:7400,c:7400 --writes writes.jsonl
    wait && roundhouse-check judge run.jsonl

`planted` is too large to replay, so there the judge takes the benchmark's word for each write's digest, and checks a sample of the pairs. With `planted --weighted`, load the graph first and give the checker `--weighted` too.
Give `--without-routes` if another benchmark writes the routes.
