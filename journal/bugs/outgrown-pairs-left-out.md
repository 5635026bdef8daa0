# A port of rank 60 was missing from the top 10,000

> Area: betweenness, and graphs that fail. Status: fixed.

**How it showed.** The graph was `tiered` with 300,000 vertices, and 1,720 more behind one long route, on three nodes of 64 MiB. All paths to those pass one port, whose
score is 0.0113. Three results of eight lacked it, and none was `rough`. The other five had switched to 1,248 sources, which changed up to 163 of the top 1,000.

**Cause.** A pair's search from both ends has a fixed memory, and a pair that outgrew it was left out. The error bound grew by their share, so it formally held.
But those pairs are no random part of the sample. Before a search crosses a long route it has seen the whole mainland, so they are just the pairs that pass the port.
And one such pair among the 64 trials chose sources for the whole job.

**Fix.** Such a pair is finished by a search from one end, which overflows to the disk. That costs as much as hundreds of pairs. If there are more than a quarter more
work pays for, the first few stand for all. Pairs are drawn independently, so that adds no bias, and the bound counts their weight. Three trials of 64 may outgrow.
The port then had a rank of 58 to 62 in eight results of eight.

| other option | why not |
|---|---|
| a warning when many are left out | the ranking would still be wrong |
| labels on the disk for the search from both ends | it would visit the whole mainland too, and every ordinary pair would pay for the paging |

**The upgrade.** The jobs since the last checkpoint run again after a restart, and clients have read their results. A better algorithm would give such a batch a second
ranking. At first the log fixed a *revision* of the algorithms for each job, and older jobs ran as they did. That kept the wrong code alive, and gave way to
[converting the old cells](../upgrades.md), after which those batches answer 410.

**Test.** `the_port_of_a_remote_island_has_its_true_score` and `an_upgrade_changes_the_format_of_no_batch_that_has_closed`.
