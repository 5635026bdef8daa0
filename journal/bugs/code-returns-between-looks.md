# Busy nodes of 24 MiB peaked at 27 with a heap of 16

> Area: memory. Status: fixed.

**How it showed.** In [the run with a large ledger](ledger-has-no-share.md), once that was mended, with the dev profile's program. Up to 13 MiB were the program's own pages.

**Cause.** A node unmaps its code when a look finds it within 5 MiB of its cap. But a thread looks only after 2,048 small blocks, and a node that serves every kind of request
maps ten MiB again in that time.

**Fix.** Within 14 MiB of its cap, a thread also reads the resident size after 32 small blocks and at every large one. It then unmaps the code only within 2.5 MiB of the cap,
since most of it comes straight back. The same run peaks at 22.6.

**Cost.** No room. Near its cap, which for the smallest node is always, a node makes one more system call for 32 allocations. At the very cap it takes more page faults. Neither was timed.

**Test.** `code_goes_between_two_looks_only_at_the_very_cap` in `tools/roundhouse/src/system/allocator.rs` tests the rule alone. The run itself takes minutes, and is not in CI.
