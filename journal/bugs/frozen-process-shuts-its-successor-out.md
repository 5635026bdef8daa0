# A moved node whose clock was behind was shut out by its frozen predecessor

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** An outside test of [the fix](../incarnations.md) froze a node, and started it on a machine whose clock was ten minutes behind. Its peers turned it away for all of 60 s. Release 0.4.0 was healthy in 3 s.

**Cause.** The process that seemed the later kept the connections for as long as they were open. The probe needed no answer, and a frozen process's kernel takes it.

**Fix.** A probe is answered, and a process that leaves them unanswered for 2 s gives way. Going by the last frame of any kind would have let an earlier process oust one that is merely idle.

**Cost.** Such a move takes 2 s longer. Each frame's length is compared once more.

**Tests.** `a_later_process_keeps_the_connection_while_it_is_idle_and_loses_it_once_it_is_frozen` in `node/linux/tests/tcp.rs`.
