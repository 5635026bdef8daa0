# A release build in under a minute and a half

> Area: structure. Status: current. Summary: a release build in under a minute and a half, and the order of CI

**Problem.** A newcomer's first command took three minutes on 32 idle cores, and four and a half on busy ones. `cargo build --timings` showed two
units, one after the other and each on one core: the sequencer for about 98 s, and then the program for 53. Every crate was one codegen unit, which
[keeps the code small](bugs/a-panic-stops-every-graph.md) for the smallest nodes. All the work is about 1,250 s of CPU, so 32 cores cannot beat 40 s.

**What changed.** The ways were not timed one by one. These are the units' own times in the builds below.

| change | before | after |
|---|---|---|
| openraft is compiled in `consensus`, beside the sequencer and not inside it, and both have four codegen units | sequencer 93 to 98 s | 27 to 31, and `consensus` 30 to 34 |
| the program has 16 units | 50 to 54 s | 13 to 19 |
| the gateway has four, as have six more large, late crates | 60 to 64 s | 31 to 33 |
| Arrow's kernels, which nothing calls, are not optimised | `arrow-select` ended after 88 s | it ends within 40 |
| the commands and connectors do not depend on the gateway | they began after 36 to 41 s | 28 to 31 |

The measures and the small crates keep one unit.

**Result.** `cargo build --release --locked` into an empty folder, with the sources fetched, on 32 idle cores of an AMD EPYC with Rust 1.95. The two
versions took turns. The peaks are of the checker's `full --nodes 1 --seed 1665 -- --memory 24MiB` and
`cornered --nodes 3 --seconds 10 --seed 1666 -- --memory 32MiB`, which all passed.

| | `5c9c6afd` | now |
|---|---|---|
| seconds | 179, 189, 190 | 77, 92, 82 |
| seconds of CPU | 1,200, 1,230, 1,250 | 1,279, 1,386, 1,326 |
| the program's text | 29.6 MB | 34.9 MB |
| peak of a node of 24 MiB | 17.9, 18.0, 17.9 | 18.7, 18.9, 18.8 |
| peak of a node of 32 MiB | 25.1, 24.4, 25.9 | 26.6, 24.9, 25.1 |

The aim was 90 s, which one run of three missed. The text grew by 18%, a little of that for new features. What the units cost a running node in CPU
was not measured. What is left is a chain: 33 s until `consensus` can start, 34 s for it and the sequencer, and 15 s for the program.

**Not tried.** Sixteen units everywhere would split the measures' inner loops, and those crates end early anyway. Copying Arrow's generated types into
the tree would save two crates that are no longer waited for.

## Shortening it again

With the auction, text ids and salvage, the first command took 126 s on 32 idle cores. No idle machine was at hand for trials, so a wrapper around `rustc`
recorded each thread's CPU time and when each crate's metadata was ready. From those follows the critical path with unlimited cores, which was 99 s.
The figures are from that model, for one build before and one after all the changes.

| change | before | after |
|---|---|---|
| The program's code is a library, with a `main` of one line. Cargo starts a library once the others' metadata is there, but a program only when they are finished | 22 s after the last other crate | 9 |
| The commands have four codegen units | `cli` ended at 77 s | 50 |
| `consensus`, the sequencer and the gateway have eight, not four | ended at 68, 76 and 75 s | 55, 60 and 59 |
| No line tables, as in the packaged program. The crates that had no other change show the gain | `worker` 74 s of CPU, `bench` 65, `matching` 45 | 66, 57, 43 |
| Three more of Arrow's unused crates are not optimised | `arrow-array` 18 s of CPU | under 11 |
| **all: the critical path** | **99 s** | **69** |
| seconds of CPU | 1,586 | 1,400 |
| the program's file, and its text | 287 and 42.3 MB | 58 and 43.8 |

`load --check` of six million rows, which is the commands' inner loop, took 0.95 to 1.11 s of CPU before and 0.79 to 0.93 after (three runs each, by turns).
A full node of 24 MiB peaked at 20.5 and 20.6 MiB before, and at 21.1 and 20.8 after.
What is left is a chain: serde and tokio for 16 s, checking openraft's types for 18, those of `consensus` and the sequencer for 12, and the program for 22.

## CI

Cargo linked 59 test programs and ran them one after another, and the simulation's sweeps waited for a line in Cargo's output. Now each crate has one
program of tests, and nextest runs those of all crates side by side. At most 16 tests with real clusters run at once, and simulated tests give way to
them. The sweeps use the cores that the builds leave idle. Packages are still installed before anything is built: that can upgrade Perl and the C headers.

## A rare failure that was not found

`test_the_topic_has_a_whole_matching_at_every_summary` was reported to fail once in a hundred under load, but no output of a failure was kept.
[Two causes](bugs/too-few-batches-amid-faults.md) had been mended before. With the dev profile, on a busy machine:

| | runs | failures |
|---|---|---|
| 10 at once on six cores | 200 | 0 |
| 16 at once on six cores, beside builds | 199 | 0 |
| 10 at once on two cores, beside builds | 114 | 0 |
| 12 at once on three cores, beside builds, with the auction | 113 | 0 |
| a variant with 15 faults of one kind: kills, pauses, second connectors, or a paused broker | 24 | 0 |

A wrong guess: after an aborted transaction the connector withdraws pairs that a consumer of committed records never had, on which the test's
`del` would raise. But Tansu shows aborted records to all. A second, that Tansu takes a fenced producer's records, is wrong too: it refuses them.
Faults were then aimed at each of a transaction's four requests: its answer lost, the request held for 3 s across a cut, and held across a takeover. Eleven of the twelve did no harm.
A held `InitProducerId` [fences the only live connector](bugs/slow-commit-takes-the-topic-back.md), which ends, so the last batch never comes. The test's last fault kills a connector as it starts, and nothing
starts another after its successor, so that would fail it. It is the only way found, but it is not shown to be the cause: 576 such endings on four busy cores all passed.
The test is unchanged. CI runs it with the static release program, which was not tried here.

## Regrouping the crates

`git show 712f3581:tools/reorganise.py` is a script that groups the crates in folders and renames, in four commits. It has not been applied. On e18dec59 its result
passed `cargo check` and the tidy tests, and on an earlier commit four of the five golden tests. The fifth has not been run since its cause was mended.
