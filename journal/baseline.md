# The baseline

> Area: the first matching, which 3acb387 is the last to have. Status: gone. Summary: the first version's figures, against which later ones are measured

Commit **a88f6ba** is the first that does the whole main job at full size: a real log, twins, checkpoints, and the
round-compressed matching, with every answer checked. Later versions are measured against it with this command, which must keep working:

```sh
cargo build --release
target/release/roundhouse bench dense --edges 50M --nodes 128 --rate 500k --duration 40s --settle 5s --quality-samples 1
```

Three runs on an otherwise idle 32-core virtual machine (AMD EPYC), 64 MiB a node, twins on. All results were correct.

| | run 1 | run 2 | run 3 |
|---|--:|--:|--:|
| freshness p50, ms | 102 | 101 | 112 |
| freshness p99, ms | 494 | 462 | 650 |
| freshness at worst, ms | 665 | 671 | 820 |
| longest gap between results, ms | 392 | 590 | 551 |
| rounds, median and most | 6, 6 | 6, 6 | 6, 6 |
| quality just after the load | 0.887 | 0.884 | 0.889 |
| quality at the end of the stream | 0.960 | 0.962 | 0.959 |
| unforced churn a result | 0.059% | 0.056% | 0.067% |
| peak memory of any node, MiB | 38.1 | 39.0 | 40.3 |
| CPU of all nodes, s per million updates | 26.8 | 26.4 | 28.9 |
| loading 50M edges, s | 44.8 | 42.8 | 46.2 |

What it showed us:

- **CPU is three times its target**, and quality *falls* under load, from 0.965 at rest.
- The runtime alone is not free. With a graph of only 20,000 edges the same 128 nodes used 3.5 cores, for 124,000 writes a second.
  At 500,000 updates a second that would be 7 s per million before any matching was done. See `twin-traffic.md`.
- The tail of freshness is the checkpoints. On a machine whose disk was also in other use, acknowledgements took up to 760 ms while
  1.5 GB of them were synced, and freshness p99 was 1.5 s.
