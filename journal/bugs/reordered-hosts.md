# Another order of `hosts` started an empty cluster beside the real folders

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** An outside test of operating rotated the list and restarted the machines. The cluster was healthy with no edges, and gave out batch 1 again.

**Cause.** Ids follow from the order, and a node looked only at the folder of its own id.

**Fix.** A founding node that has never run in its `--dir` refuses to start if that has the folder of a node which the configuration now puts on another machine. That also covers a pod that takes another's address for its own.
A note beside each folder, `node-ID.host`, says where its node last ran. Without one, it counts whether that node's host is this machine.

**Cost.** To give a machine another node after its own has moved away, the old folder must be taken away first. The message says so.

**Test.** `a_machine_does_not_start_as_other_nodes_beside_its_folders` in `tools/roundhouse/tests/operate/slips.rs`.
