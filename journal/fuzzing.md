# Fuzzing every decoder

> Area: testing and measuring. Status: current. Summary: samples from the real encoders, and why a cell may stop at a bad message

At first the decoders had property tests, written one by one, and what the measures read inside their letters and
checkpoints had none. `crates/testing/fuzz/src/targets/mod.rs` now lists them all, as 18 targets.

| option | why, or why not |
|---|---|
| `cargo fuzz`, with a corpus in the repository | formats change often, and a stored corpus of them would soon be all rejects, unnoticed |
| more property tests | random bytes do not get far into a format that must be nearly right |
| **samples from the real encoders at each start; seeded damage in `cargo test`, and libFuzzer by hand** | it needs only stable Rust, and the test fails if a sample is refused, so a target cannot go blind |

The measures are reached only through `Measure` and `Cell`: a cell replays a real job up to some round, and then gets a
damaged letter. A checkpoint's outer checksum is made good after the damage, or nothing would get past it.

`crates/testing/fuzz/guide.sh SECONDS` is the guided run. Each target had 60 to 200 s of it on a busy machine, from 5,000 inputs
(`log_files`) to 450,000. That is a short run. It found nothing beyond what the seeded damage had found in its first seconds:

- **The Parquet library panics** on some damaged pages, in three places. A release build of `load` would have ended without
  saying what it had saved, and a debug build would have reported success. A panic hook now turns it into the load's error.
- **A cell stops at a letter that lies.** We had meant to require that no letter causes a panic. 20,000 damaged letters
  for each measure stopped a cell at about 40 places: an index out of range, an overflow, or the cell's own check that a
  pair is what it knew. Such a letter has passed two checksums and comes from a node of the cluster, so it shows a bug, and
  skipping it could publish a wrong result. So we left them, and ask only that a letter cannot make a cell hang or take much
  memory. None did. A node with the nodes' key can therefore stop another.

Reading the decoders to write the targets showed one more: a backup's manifest that listed no graphs restored nothing, and succeeded.

**Memory.** An input may cost a decoder 4 MiB. For a while the limit was 8 MiB for all, for the sake of one target: the port for other
nodes sets aside a frame's stated length, up to 6 MiB, before the bytes have come. That target now has a limit of its own. Over the
3,000 inputs of `cargo test` it took 4.9 MiB at most, and no other took more than 181 KiB.

That limit could not fail where it mattered, because no input was longer than its sample. An outside test then sent a JSON body with a
string of 1 MiB, which serde quoted in its error at six times the size. So one input in twenty is now *inflated* to 1 MiB, by repeating a
few of its bytes, and a body's parser may take only as much as the body. That found one more: a damaged identity file of 1 MiB cost its node
25 MiB. An operator's own files, and answers in the Rust client, may cost twenty times their length; the most we saw was fifteen.

Not reached: what a node *does* with a well-formed call that is nonsense, and the insides of frames and log entries by way
of their checksums (those are fed to their decoders directly). The outbox's file has no name, so only its own property test damages it.
