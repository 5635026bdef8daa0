# A node knows its folder by what it is

> Area: faults of the log. Status: current.

## The problem

A node put its open files back whenever their names were gone, and took whatever was at its path for its own folder, emptied. An outside test mounted the real disks under three nodes that had started without them,
and the real log was gone in 9 of 9 clusters. The same test moved a folder to another disk, and writes were acknowledged for 9 s more, into files without a name.

## What was chosen

- **All work goes through open handles,** as `/proc/self/fd/N/NAME`. No operation can reach a folder that comes to the path later, whenever that happens.
- **A sync ends with one `stat` of the file's real path.** If that leads elsewhere, the sync returns only once the file is back, or fails. So what is acknowledged is where the next start will look.
- **Files are put back only into a vacant place:** the folder above is the same, or was removed and made anew, and the path is missing or an empty folder. Anything else *displaces* the node, which ends with status 78.
- **A displaced node first copies files that have no name any more** to `node-ID.rescued`, or beside the folder above if that is gone. The first version did not, and [so lost a lone node's data](bugs/removed-twice-loses-all.md).
- **A single file in the place of one of its own goes to the quarantine,** and after it all files that the node did not make. They are probably the rest of a log.

## Options, weighed on paper unless it says otherwise

| option | why not |
|---|---|
| Compare the path with the handle before each operation | A mount can come between the two |
| `openat` and its kin | The same effect, with every use of `std::fs` rewritten. The program needs `/proc` anyway |
| Stop whenever the folder has left its path | This was the first plan. But a folder that is renamed away is put back today, which saves a lone node, and a test pins that |
| Put back at once, in the sync | `mv` to another disk and `rm -r` would find their folder filling up again, and fail halfway. Half a second later it shows whether the folder above has gone too |
| Start again on what is there now | It may be half copied, or nothing. A lone node would found an empty cluster and take writes. So `--restart` leaves such a node stopped, and does not end either |
| Stop when one file is replaced | The node's own file then exists only in its process, and a lone node would lose it |

For another order of `hosts`, the first idea was to refuse any folder of a node that is not on this machine. All loopback addresses are on this machine, and machines may share a `--dir`. There it would have refused a node that comes back with an empty disk.
So a note beside each folder says which host its node last ran as, and only a node that has never run in that `--dir` is ever refused.

## What it cannot do

A write that is acknowledged while `mv` is still copying is not in the copy, and nothing shows that a copy is being made. A single node's folder that is moved to another disk looks removed, and is put back where it was, with a warning.
