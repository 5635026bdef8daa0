# One state for a graph, and one for each of its layouts

> Area: structure. Status: current. Summary: one state for a graph, which its layouts share during a move

**The problem.** The cluster state had one record of 32 fields for each layout. A move cloned it, and from then on the old layout passed three fields on by hand
whenever it published. The others went stale or counted twice. [Two outages](bugs/long-job-fills-the-log.md) came of that. Sorting the fields showed two more slips, by reading:
during a move the status left out the updates that waited in the old layout's jobs, and `unpublished_updates` did not fall until the import had ended.

| option | why not, or why |
|---|---|
| Pass the missing fields on too | The next field would be forgotten again. Not built |
| Keep the graph's state under its id | The first two graphs share an id, and every request would take one more look-up. Not built |
| Share one state in all formats | Logs of 0.1.0 must replay with their old verdicts. Those rest on the stale copies in three places: the cap on results, the log's limit beside a long job, and when a checkpoint is due. Each would need a rule of its own. Not built |
| **Keep it under the newest layout's number, and let an old layout have a copy only in the format of 0.1.0** | Chosen |

A move now changes the key of the graph's state, and builds the next layout's from a list of all its nine fields, which the compiler checks. Quotas lived in a map beside the layouts,
under an id and a measure's name, so as to outlast a move. They are now a field.

All that serves 0.1.0 is in `graphs/first_release.rs`. One list of fields both reads and writes its records. The 120 recorded runs of that release got their verdicts at the first try.

**What went wrong.** Two maps have more empty slots than one, so the state at every cap passed its 8 MiB by 11 KB. The states are now boxed.

**What it leaves.** An old layout sees the graph's later results, so `newest` stops at its last job, or its cells would seem to lag. The cap on readable results counts a moving graph twice, as before.
