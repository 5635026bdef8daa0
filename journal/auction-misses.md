# The auction's cache misses

> Area: speed and scale. Status: current. Summary: hints for the second-level cache, long stretches of lookups, and laps that skip empty lines

**Problem.** On `wide` with 400 nodes the matching's own code had 48% of all CPU, and no function of it over a fifth. At 2 billion edges a job's steps took 45 ms, and applying its updates 1.5.
Both profiles showed waits for memory that had been prefetched.

Figures are the CPU time of all cells' steps in one process, with the two programs side by side on a machine at a load average of 60 to 90. Each is one run, and a tenth either way is noise. All computed bytes are the same.

## The hints were dropped

A C program fetched a bunch of random lines in one of these ways, and then read them one after another. This is on AMD's Genoa, in huge pages.

| ns a line | in 16 MiB: bunches of 32; 256 | in 1 GiB: 32; 256 |
|---|--:|--:|
| not fetched | 169 | 196 |
| `prefetcht0`, which the library gives | 46; 75 | 34; 40 |
| plain loads | 21; 22 | 17; 18 |
| **`prefetcht1`** | 16; 12 | 17; 13 |

A longer bunch made the first kind worse, so the processor must drop hints for which its first level has no room. Other makers' processors were not tried, and ARM keeps the library's hint.
The limit is thus about 13 ns a line. A job of `wide` touches some 15M lines in these runs, by a rough count, which would be 200 ms.

## What each change gains

| each row has those above | `wide`, 20M edges on 13×13 cells, ms a job | `planted --weighted`, 8M edges a cell |
|---|--:|--:|
| before | 1,416 | 81 |
| lookups in stretches of 256, walks with a lead for each stage, offers linked by their calls | 1,342 | 79 |
| hints for the second level | 1,147 | 60 |
| fetching the marks of changes, won edges and evicted loads; and a load's neighbours only if its offers lower its price | 11% less, on 6×6 cells | no change |

**A wrong guess** was that the stages were not far enough apart. The first row is that, and it gained little until the hints were kept.

A queue is one bit a vertex, and a step makes some twenty laps. With 3M vertices that is 8 MB to read. Each queue now has a bit for every line that may have a mark, which costs 0.004 bytes a vertex.
`fetch_from` and `trade`, which make those laps, had 6% of the CPU at 2 billion edges. On a cell of 30M edges the change was **within the noise**, with 37 ms against 36.

## What stands in the way

**With 128 nodes on 32 busy cores, [none of this showed](auction-short-jobs.md#on-real-nodes).** The profile is flat. Every cell of a line still looks up every call, which is a seventh of the steps on `wide`. A filter of a byte a vertex might halve that, but would change the charges for memory.
The first read of a list of links waits for the page tables, also after its hint.
