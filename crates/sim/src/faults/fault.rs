//! What can befall a node, and how each thing ends.

use fastrand::Rng;
use roundhouse_model::NodeId;
use roundhouse_sim_machine::{DiskCopy, Trouble, Weather};

use crate::Machines;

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
}

use Fault::*;

impl Fault {
    pub(super) fn loses_disk(self) -> bool {
        self.is_hidden() || matches!(self, Wipe | RollBack | Corrupt | Mangle | LoseForGood)
    }

    /// Whether it damages a disk in a way that its node need not notice before it restarts.
    pub(super) fn is_hidden(self) -> bool {
        matches!(self, SyncsFail | Rot)
    }

    pub(super) fn begin(self, node: NodeId, machines: &mut Machines, rng: &mut Rng, backup: &DiskCopy) {
        let others: Vec<NodeId> = machines.nodes().into_iter().filter(|&other| other != node).collect();
        let (mut near, far): (Vec<_>, Vec<_>) = others.iter().partition(|_| rng.u8(..3) == 0);
        near.push(node);
        let (disk, world) = (machines.world.disk(node), &mut machines.world);
        if matches!(self, CutPower | Wipe | RollBack | Corrupt | Mangle) {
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
        }
    }

    pub(super) fn end(self, node: NodeId, machines: &mut Machines) {
        let world = &mut machines.world;
        world.disk(node).keep_power();
        world.disk(node).set_trouble(None);
        match self {
            CutAllPower => machines.start_all(),
            Pause => world.set_paused(node, false),
            FastClock => world.set_clock_rate(node, 1),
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
