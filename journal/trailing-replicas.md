# Pacing batches for a replica that trails

> Area: faults of workers. Status: current. Summary: a slower machine keeps its large cells, and the others rest a little for it

**Problem.** At 2 billion edges, sound machines lost all their cells eight times, for being about a third slower. No result had waited for them, and the others then had more to do.

**Cause,** by reading. Batches were spaced out only while a replica was over 1.5 s behind. So a slower one hovered at that mark, gained nothing, and was judged for it.
Until then it trailed unhelped, and results would have waited for all of that after a fault.

| option | |
|---|---|
| Take one cell from it, and not all | Not built. A cell has one thread, so with cores to spare the rest would be no faster. |
| Let it trail, and leap from checkpoint to checkpoint | Not built. Its cells would have no real second replica, and the cluster would never be healthy. |
| **The cells rest in proportion to how far a replica trails** | Chosen: a fifth of their working time for each 200 ms, up to as long as they work. A machine at half the speed settles before it counts as behind. |
| **A large replica within 4 s of the newest result is not judged** | Chosen too, for jobs that are too long to rest between. |

Both apply only to large cells. The rest also begins at once for a replay, where it began after 20 s. It costs up to one job's time in freshness while a replica trails, and nothing otherwise.
A machine that falls further back even so loses its cells as before.

`replicas.rs` in `cluster-state` shows both. No run with a really slower machine was made, and a later run at full size with the old rules lost no cells.
