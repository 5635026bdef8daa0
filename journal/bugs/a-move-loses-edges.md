# Saved edges vanished for good when a node paused while a graph moved

> Area: moves, growth and room. Status: fixed.

**How it showed.** A graph of betweenness moved twice, an edge was changed in the batch between, and one node paused during the second
move. 17,206 edges were saved and 16,988 published, by a healthy cluster. In other runs nodes aborted, or the move never ended.

**Cause.** Three things together. A view records a stand-in for an edge's old weight, and changes were netted by the recorded values, so
a copy that had run on and one that was reloaded kept different versions and wrote different exports. A new cell took the list of parts
from one holder and each part from any, so it skipped the records between two files' cuts. And the log accepted any outcome of an import.

**Fix.** Whenever a whole view is condensed, as for a checkpoint or an export, each old value is taken from the key's version before, so
the bytes follow from the values alone. Each part is asked for under its export's checksum; on another checksum the import begins afresh,
and no disk is blamed. The leader accepts an import only with the edges, the digest and the claims of the old layout's last result.
Otherwise the old layout stays, and new cells with another number import again, after a pause that doubles.

**Cost.** `FetchExport` and `ExportPart` carry a checksum, and the log has the entry `Reimport`. If a measure's import were wrong every
time, its graph would publish nothing more, where before it published a wrong result.

**Test.** `crates/sim/tests/moves/exports.rs` moves a graph of each measure twice, also by way of the disks, restarts, pauses or wipes an
exporter, and compares the checksums of the live and the reloaded copy. Two tests with a flawed measure show the other two layers.
