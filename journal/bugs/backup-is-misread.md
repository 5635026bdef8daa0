# A backup was read as another graph, or made of a lost batch

> Area: backups, the commands and Python. Status: fixed.

**Found by** a tester of the operator's tools.

**How it showed.** Release 0.1.0 restored costs as weights. `convert_hashed_names.py` lost claims and deadlines, and ended with 0.
`backup --batch` succeeded for a number that a forced recovery had given up.

**Cause.** The format rose only for deadlines, and unknown fields were skipped. The example set capacities before claims, and found its parts by a pattern.
A lost batch looked like one that an idle graph had skipped.

**Fix.** Any setting that changes a graph's meaning makes the format 3, and a manifest with anything unknown is refused. The example reads the parts that the
manifest lists, in a restore's order, and fails on a refused claim. A backup asks which batches are lost.

**Cost.** Release 0.1.0 refuses more backups.

**Test.** Those in `archive.rs`, and the last two in `python/tests/test_whole_restores.py`.
