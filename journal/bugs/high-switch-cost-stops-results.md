# A high switch cost gave a calm stream jobs of hundreds of rounds

> Area: the matching. Status: partly fixed. Summary: With a `switch_cost` that no change pays, jobs at P4's edge took hundreds of rounds, and still take 11 to 60

**Found by** an outside test of [the filter](../filter.md), before any release had it.

**How it showed.** Three nodes of 64 MiB hold 100,000 pairs of weight 100, with a `switch_cost` of 500. Edges of 300 trickle in, so no change pays.
Whenever the graph had drifted to P4's edge, a job took 380 to 815 rounds, where 0.4.0 took 14.
With a few claims, such a job also stood aside and broke P10. [Singles](claims-beside-outbidding.md) had ended that, and left a job of 1,610 rounds.

**Cause.** A late auction drops its own switch cost, so most of its pairs then differ from the readers'. The filter lowered its cost only after a whole pass, or after 24 passes without progress.
No pass is whole there, and a few pairs that did pay, or a new record of the backlog, began that count again every few passes. The weight stayed at 0.4717 of the bound for over 650 exchanges.

**Fix.** `filter/need.rs`. The differences that pay gain at least the auction's lead, less the cost for each difference. If that is well above what P4 lacks, the cost stays, however long it takes.
Otherwise a turn of singles and the next pass are a sample. If all differences would not be enough at the sample's rate, the cost falls to their mean gain, and by half at least.

Entries are the exchanges of the longest job and the number of jobs over twelve or with a lower cost, with 100,000 pairs on 1×2 cells of 44 MiB. Each is one run, and the gaps are runs that were cut off on a busy machine.

| what follows the lowering | S = 500 | and claims | S = 4·10⁹, on 2×2 | S = 210, rings of ten |
|---|--:|--:|--:|--:|
| before | over 650 | 558; 7 | | |
| a wide pass | | 47; 13 | 38; 3 | 48; 15 |
| a turn of singles | 31; 4 | | | 31; 4 |
| **an ordinary pass, with a sweep** | 28; 12 | 32; 14 | 26; 7 | 28; 13 |

A wide pass brings a retreat, which costs more than it saves. Singles lower the cost again before chains have been judged at the last one: to 49, where a pass does with 73 to 126.
That gains more at once, so long jobs are rarer, but P4 does not need it. With 20,000 pairs on cells of 8 MiB, the longest jobs fell from 993 to 28 exchanges, and with claims from 1,144 to 24.

On three real nodes of 64 MiB, one run each, the longest job took 31 rounds, 43 (7 s) with a delay of 150 ms, 56 with claims, and 34 with claims and S = 4·10⁹. P10 held in all.

**Cost.** The sample may miss long chains that would have paid. The cost then falls although they might have kept P4, but never while the old pairs alone keep it.

**What remains.** Such a stream stays at P4's edge, so about a third of its jobs take 11 exchanges or more. The first has twelve of the auction's, and a wide pass with its retreat takes about 30.
The auction alone takes 14 once, and leaves the edge far behind, as it undoes most pairs. Keeping a part of the hidden auction's switch cost was not tried.

**Tests.** `a_stream_that_pays_no_switch_cost_…` in `filter_behind.rs`. The one that asks for fourteen exchanges is expected to fail.

**A regression of the fix.** An outside test gave 40,000 loads rings of four or ten that each paid the switch cost, and the result reported half of it. The bound for "surely enough" had been halved, to save rounds, and counted loads twice.
Now it counts at most the pairs and is whole, which `rings_that_pay_the_switch_cost_and_are_enough_keep_it` shows. That mended two of the three cases. For the third, an S of up to twice the mean gain now falls only after a wide pass, which sees chains.
The calm stream then took at most 35 rounds. Beyond those bounds the sample still cannot see rings, so S may fall where they might have kept P4.
