# A forced recovery deleted or stranded an undropped graph, and a salvage gave a name the wrong data

> Area: the log, disks and recovery. Status: fixed.

**Found by** a tester of the operator's tools.

**How it showed.** The surviving log lacked an undrop. The recovery kept a namesake with 1 edge and removed the files of the real graph, or found no checkpoint for a graph that had a new name.
After two graphs had quickly swapped names, `salvage` gave a name the retired data.

**Cause.** Recovery told graphs apart by name, and took the namesake with the higher id for the later one. Workers wrote their notes again only when the list of layout numbers changed.

**Fix.** A graph is known by its id, its creation and its definition. Of the log and the notes, the one with the later life names it, and a name stays with the graph that got it last.
The other is kept among the dropped. Workers compare whole entries. It is all in `recovery/names.rs`.

**Cost.** Under format 15 there are no lives. Checkpoints then decide which graph came later, and the other is removed as before.

**Test.** `sim/tests/forced/undropped.rs`, each of whose recoveries is compared with a salvage, and `roundhouse-sim --undrops`.
