//! The nemesis's part of the record.

use serde::{Deserialize, Serialize};

use super::{Graph, NodeId};

/// A step of the nemesis, which took effect at some moment between its two times.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fault {
    /// Before the step began.
    pub began_us: u64,
    /// After it was seen to be in force.
    pub done_us: u64,
    /// What was done.
    pub step: Step,
}

/// Something that the nemesis can do. A fault story is a list of these.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Step {
    /// `kill -9`, all at once.
    Kill(Vec<NodeId>),
    /// SIGTERM, and a wait for the node's end.
    Terminate(NodeId),
    /// Runs killed nodes again through their `command`.
    Start(Vec<NodeId>),
    /// The same, in odd surroundings.
    StartIn(Vec<NodeId>, Surroundings),
    /// `roundhouse down`, and then `roundhouse up` on the same folder.
    DownAndUp,
    /// The same, with `up --memory` of this many KiB.
    Resize(u64),
    /// The same with so little that it has to fail, and then `up` as before.
    Starve(u64),
    /// Runs an operator's command to its end.
    Change(Change),
    /// `roundhouse force-recovery`, on a cluster that is stopped.
    Force {
        /// The log nodes whose logs are given up.
        lost: Vec<NodeId>,
        /// Since when the others had been dead, so that all that was saved or published from then on is lost.
        since_us: u64,
    },
    /// SIGSTOP.
    Pause(Vec<NodeId>),
    /// SIGCONT.
    Resume(Vec<NodeId>),
    /// Lets a node run for only a twentieth of the time, for this many milliseconds.
    Throttle(NodeId, u64),
    /// Copies a node's disk, for a later [`Damage::OlderCopy`].
    CopyDisk(NodeId),
    /// Harms a killed node's disk.
    Damage(NodeId, Damage),
    /// Empties the folder of a node that goes on running, and gives the cluster 60 s to notice.
    Strip(NodeId),
    /// Holds every sync of a running node.
    HangSyncs(NodeId),
    /// Has every sync of a running node take 5 s.
    SlowSyncs(NodeId),
    /// Has every sync of running nodes fail.
    FailSyncs(Vec<NodeId>),
    /// Lets all syncs work again.
    FreeSyncs,
    /// Moves the data of all nodes, which have been killed, onto small disks.
    ShrinkDisks,
    /// Fills those of some nodes, but for this many bytes.
    FillDisks(Vec<NodeId>, u64),
    /// Gives that room back.
    FreeDisks(Vec<NodeId>),
    /// Has the small disks of killed nodes lose all that was not synced.
    CutPower(Vec<NodeId>),
    /// Cuts the first group of nodes off from the second.
    Cut(Vec<NodeId>, Vec<NodeId>, Direction),
    /// Ends the cut.
    Heal,
    /// Lets this many milliseconds pass.
    Sleep(u64),
    /// Waits until every gateway says `healthy`, after which one more disk may be lost.
    AwaitHealthy,
    /// Waits only for the first gateway to say so, which is as much as a hasty operator would do.
    AwaitFirstHealthy,
    /// Waits until new writes are saved and published although a fault is still in force.
    AwaitProgress,
    /// Waits until the status says that the second node holds the log in place of the first, which is due within a minute.
    AwaitStandby(NodeId, NodeId),
    /// From now on, the matching has to show a new batch within every so many milliseconds, or need not.
    LimitGaps(Option<u64>),
    /// Sends one update, drawn from this seed, to a cluster without load, and waits until it is published.
    LoneUpdate(Graph, u64),
    /// Asks every gateway once for its status and its newest results.
    AskAround,
}

/// What a program that runs a node's `command` may hand down to it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Surroundings {
    /// A working folder that has been deleted.
    NoFolder,
    /// No environment variables.
    NoEnvironment,
    /// A limit of 256 open files, which cannot be raised.
    FewFiles,
    /// No standard input, output or error.
    ClosedStreams,
    /// Standard output and error on which every write fails.
    BrokenStreams,
    /// SIGHUP, SIGINT and SIGTERM ignored, and a session of its own.
    Detached,
    /// A new namespace of process ids, in which the node is process 1.
    OwnProcessIds,
    /// A disk on which each thread's read with this number fails, and the next. It needs `strace`.
    FailedReads(u16),
}

/// The commands that change a cluster's members.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Change {
    /// `roundhouse add`.
    Add,
    /// `roundhouse add --count`.
    AddMany(usize),
    /// `roundhouse drain`.
    Drain(NodeId),
    /// `roundhouse replace`.
    Replace(NodeId),
}

/// The ways to lose a disk.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Damage {
    /// Emptied.
    Wipe,
    /// Replaced by its last copy.
    OlderCopy,
    /// Its log removed, and its checkpoints left.
    LoseLog,
    /// Bytes flipped at places drawn from this seed.
    FlipBytes(u64),
    /// Files cut short at places drawn from this seed.
    Truncate(u64),
}

/// Which packets a cut drops.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Direction {
    /// All of them.
    Both,
    /// Those from the first group to the second.
    OneWay,
    /// Only those of connections that the first group opens: it can still be called, and can answer.
    Calls,
    /// Three in twenty, both ways.
    Lossy,
}
