# Who feeds the relays

## The problem

On 100 one-core virtual machines with two-core log nodes (2851ad5, one run), 3M updates a second held for 25 s and then
collapsed, to a freshness p99 of 4.4 s. The log's leader had used 59 CPU-s, and its followers 19 and 20. A relay stayed with
whichever log node answered first, and the leader is the first to know of a commit, so they had all gathered there.

## The change

- 94dc574: a log node decodes each entry once, and not once for each relay.
- 91dfd2a: relays spread over the followers, and ask the leader last.

## On one machine it made no difference that we could show

    roundhouse bench dense --edges 50M --nodes 128 --rate 3M --markets 2 --nice 19 --duration 30s --settle 1s --quality-samples 1

The two commits ran by turns on a 32-core virtual machine, whose host took up to a third of its CPU. My limit of 170 s a run
was too short: it stopped two runs before the change and one after it while their answers were being checked, so they gave no figures.
They were the slower ones. In the other three all answers were correct.

| | before, c0a2512 | after, ef7c701 | after, ef7c701 |
|---|--:|--:|--:|
| updates saved a second | 1.65M | 1.66M | 2.18M |
| freshness p99, s | 27.5 | 25.3 | 11.8 |
| CPU-s a million updates | 11.3 | 13.3 | 11.0 |
| written to the disk in the whole run, GB | 16.6 | 15.9 | 14.5 |
| during the stream: idle | 14–38% | 17–24% | 16–20% |
| waiting for the disk | 0–1% | 0–2% | 0–1% |
| taken by the host | 0–16% | 7–16% | 2–9% |

Two runs of one commit differ by more than the commits do, and the better had the quieter host. The limit here is CPU, and not the disk:
at 11 CPU-s a million, 3M a second needs 33 cores. Nor is a leader held to two cores here, so this machine could hardly show the problem.

We keep the change for what the 100 machines showed. These figures do not show that it cures that collapse.
