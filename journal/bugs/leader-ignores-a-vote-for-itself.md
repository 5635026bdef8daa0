# A leader went on after a higher vote that named itself

> Area: the log, disks and recovery. Status: fixed.

**Found by** the simulation, with `--disks --seed 95`.

**How it showed.** A log node came back from another cluster's disk. An assertion of openraft's then failed on the leader, which led term 2 while its own vote was for term 3.

**Cause.** The follower answered with a higher vote that named the leader's id. openraft takes a vote for itself as its own campaign, and so did not step down.

**Fix.** Such a vote counts as the follower's own, so the leader steps down.

**Cost.** One election in that case.

**Test.** CI's sweep with `--disks` has that seed.
