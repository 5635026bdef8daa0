# Nothing told of a second log's lost writes

> Area: the log, disks and recovery. Status: fixed.

**Found by.** A review of the argument that [no fix exists](first-node-with-an-old-file.md).

**How it showed.** The first node of a grown cluster ran alone on its old disk and old file, and took writes. When it heard the others again, no status said that those were lost.

**Cause.** The two logs have one history and the same terms, so Raft took them for branches of one. The argument covers only the time in which the node hears nobody.

**Fix.** A founder that leads alone follows nobody. Once another leader shows it a commit of that leader's own term, it renames its log and checkpoints to `foreign-*`, and its process starts again,
since its cells and its gateway hold the other history too. It keeps its term. Its [bookmark](late-witness-is-ignored.md) then shows whether it took writes, and the status warns. The cluster goes on, as its own history is whole.

**Cost.** None in other runs. Writes of the last second before the node hears the others may go without the warning. Its own messages always have an error.

**Test.** `a_second_log_ends_when_the_cluster_is_heard_and_the_status_tells_of_its_writes` in `sim`.
