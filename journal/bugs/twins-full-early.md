# Three nodes with twins were full at 428,000 edges, and not 500,000

> Area: moves, growth and room. Status: fixed.

**How it showed.** With `--twins on`, three nodes of 64 MiB answered 507 after 428,000 edges that share no vertex. The checker's
`full --nodes 3 --seed 1667 -- --twins on` failed for it.

**Cause.** Three workers have no two pairs, so the matching is one cell, and a node holds all of it beside the log and a gateway. That node had 31 MiB of room,
and a lone edge has come to cost 63 bytes. Three cells with twins would be worse: a node would hold two, each with working memory of its own.

**Fix.** Such a node set 12 MiB aside for its process, mostly for code, which it [can now do without](smallest-nodes-pass-cap.md). In a cluster whose replicas
leave the matching one cell, 7 of those are room. It is full at 530,000.

**Cost.** Those nodes come nearer to their cap, and so unmap their code sooner. Full and under siege, one had 44 MiB of its own, and peaked at under 60.

**Test.** `three_nodes_with_twins_hold_500_000_lone_edges_even_under_siege` in `crates/tools/roundhouse/tests/contract/bounds.rs`.
