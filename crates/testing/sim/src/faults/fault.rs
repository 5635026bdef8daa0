//! What can befall a node, and how each thing ends.

use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use roundhouse_model::{NodeId, Update};
use roundhouse_plan::{Cluster, Plan};
use roundhouse_sim_machine::{DiskCopy, Trouble, Weather};

use crate::{Machines, Simulation};

/// A seed picks faults by their place in this list, so a new one goes at its end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::VariantArray)]
pub(crate) enum Fault {
    /// The process ends, and its peers are told. The disk keeps even what was not synced.
    Kill,
    /// The machine goes silent, and loses some of what it had not synced.
    CutPower,
    /// The power goes between two of the node's next writes.
    CutPowerMidWrite,
    CutAllPower,
    Pause,
    FastClock,
    /// Its syncs and computations take long, and end in any order.
    SlowWork,
    Isolate,
    /// The node and some others are on one side.
    Partition,
    /// The node cannot send to some others, or cannot hear them.
    OneWayCut,
    BadWeather,
    FullDisk,
    SyncsFail,
    /// It returns with an empty disk.
    Wipe,
    /// It returns with an earlier copy of its disk.
    RollBack,
    /// It returns with a few bits flipped.
    Corrupt,
    /// Its files are damaged while it runs.
    Rot,
    /// Its folder was copied carelessly: files are old, cut short or missing.
    Mangle,
    LoseForGood,
    /// Some or all of its reads fail, and it may restart meanwhile. No byte is wrong.
    ReadsFail,
    SyncsHang,
    /// It returns with a disk from another start of the cluster, or with some of its files.
    ForeignDisk,
    /// An earlier copy of its disk is written over its files while it runs.
    Overwrite,
    /// The first log nodes that have since been replaced run again, with their first configuration and empty disks.
    RetiredReturn,
    /// Its calendar is set ahead or back. This is for [`Scenario::with_deadlines`](crate::Scenario::with_deadlines).
    WrongClock,
}

use Fault::*;

impl Fault {
    /// Those that every scenario picks from. The rest are for [`Scenario::with_bad_disks`](crate::Scenario::with_bad_disks).
    pub(crate) const USUAL_COUNT: usize = LoseForGood as usize + 1;

    pub(super) fn loses_disk(self) -> bool {
        self.is_hidden() || matches!(self, Wipe | RollBack | Corrupt | Mangle | LoseForGood | ForeignDisk)
    }

    /// Whether it damages a disk in a way that its node need not notice before it restarts.
    pub(super) fn is_hidden(self) -> bool {
        matches!(self, SyncsFail | Rot | Overwrite)
    }

    pub(super) fn begin(self, node: NodeId, machines: &mut Machines, rng: &mut Rng, backup: &DiskCopy) {
        let others: Vec<NodeId> = machines.nodes().into_iter().filter(|&other| other != node).collect();
        let (mut near, far): (Vec<_>, Vec<_>) = others.iter().partition(|_| rng.u8(..3) == 0);
        near.push(node);
        let (disk, world) = (machines.world.disk(node), &mut machines.world);
        if matches!(self, CutPower | Wipe | RollBack | Corrupt | Mangle | ForeignDisk) {
            world.cut_power(node);
        }
        match self {
            Kill => world.kill(node),
            CutPower => {}
            CutPowerMidWrite => disk.lose_power_after(rng.u64(..40)),
            CutAllPower => [near, far].concat().into_iter().for_each(|node| world.cut_power(node)),
            Pause => world.set_paused(node, true),
            FastClock => world.set_clock_rate(node, rng.u32(2..=4)),
            SlowWork => world.set_slowness(node, rng.u64(20..400)),
            Isolate => world.partition(&[node], &others),
            Partition => world.partition(&near, &far),
            OneWayCut if rng.bool() => world.cut(&[node], &far),
            OneWayCut => world.cut(&far, &[node]),
            BadWeather => {
                world.set_weather(Weather { delay_ms: 0..=rng.u64(..150), loss: rng.f64() / 4.0, stragglers: 0.03 })
            }
            FullDisk => disk.set_trouble(Some(Trouble::Full)),
            SyncsFail => disk.set_trouble(Some(Trouble::SyncsFail)),
            Wipe => disk.wipe(),
            RollBack => disk.restore(backup),
            Mangle => disk.restore(&mangled(disk.copy(), backup, rng)),
            Corrupt | Rot => (0..rng.u8(1..4)).for_each(|_| drop(disk.corrupt(|_| true))),
            LoseForGood => machines.destroy(node),
            ReadsFail => {
                let (mut luck, share) = (rng.fork(), [0.05, 0.5, 1.0][rng.usize(..3)]);
                disk.fail_reads(move |_, _| luck.f64() < share);
                if rng.bool() {
                    world.kill(node);
                    machines.start(node);
                }
            }
            SyncsHang => disk.set_trouble(Some(Trouble::SyncsHang)),
            ForeignDisk if rng.bool() => disk.restore(&foreign_disk(machines, node, rng)),
            ForeignDisk => disk.restore(&mangled(disk.copy(), &foreign_disk(machines, node, rng), rng)),
            Overwrite => disk.overwrite(backup),
            WrongClock => world.set_clock_error(node, rng.i64(-3000..=3000) << rng.u8(..18)),
            RetiredReturn => bring_back_retired(machines),
        }
    }

    pub(super) fn end(self, node: NodeId, machines: &mut Machines) {
        let world = &mut machines.world;
        world.disk(node).keep_power();
        world.disk(node).set_trouble(None);
        match self {
            CutAllPower => machines.start_all(),
            Pause => world.set_paused(node, false),
            FastClock | WrongClock => {
                world.set_clock_rate(node, 1);
                world.set_clock_error(node, 0);
            }
            SlowWork => world.set_slowness(node, machines.slowness_ms),
            Isolate | Partition | OneWayCut => world.heal(),
            BadWeather => world.set_weather(Weather::CALM),
            _ if self.is_hidden() => world.cut_power(node),
            _ => {}
        }
        machines.start(node);
    }
}

fn mangled(DiskCopy(mut files): DiskCopy, DiskCopy(old_files): &DiskCopy, rng: &mut Rng) -> DiskCopy {
    files.extend(old_files.clone().into_iter().filter(|_| rng.u8(..4) == 0));
    files.retain(|_, bytes| {
        if rng.u8(..8) == 0 {
            bytes.truncate(rng.usize(..=bytes.len()));
        }
        rng.u8(..8) != 0
    });
    DiskCopy(files)
}

/// The cluster as it was founded.
fn first_cluster(machines: &Machines) -> Cluster {
    let mut cluster = machines.plan.cluster().clone();
    cluster.nodes.retain(|node| !node.joined);
    cluster.nodes.iter_mut().for_each(|node| node.left = false);
    cluster
}

fn foreign_disk(machines: &Machines, node: NodeId, rng: &mut Rng) -> DiskCopy {
    // On a slow network, manual batches would be closed faster than they are published, and no turn might end in time.
    let mut other = Simulation::start(&Cluster { round_delay_ms: 0, ..first_cluster(machines) }, rng.u64(..));
    for turn in 0..rng.u64(1..6) {
        let receipt = other.save((0..100).map(|id| Update::insert(id, id + turn)).collect());
        other.summary_through(receipt.batch);
        other.run_for(Duration::from_millis(500));
        // Each restart raises its term.
        other.machines.nodes().into_iter().for_each(|node| other.machines.world.kill(node));
        other.machines.start_all();
    }
    other
        .machines
        .world
        .disk(if machines.plan.cluster().node(node).is_some_and(|it| it.joined) { NodeId(0) } else { node })
        .copy()
}

fn bring_back_retired(machines: &mut Machines) {
    let first_plan = Arc::new(Plan::new(&first_cluster(machines)).expect("it was sound"));
    machines.mark_left();
    for node in first_plan.log_nodes() {
        if !machines.nodes().contains(&node) && !machines.world.is_up(node) {
            machines.world.disk(node).wipe();
            machines.start_retired(node, first_plan.clone());
        }
    }
}
