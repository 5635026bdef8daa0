//! What can befall a node, and how each thing ends.

use fastrand::Rng;
use roundhouse_model::NodeId;
use roundhouse_sim_machine::{DiskCopy, Trouble, Weather};

use crate::Machines;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fault {
    Kill,
    CutPower,
    /// The power goes between two of the node's next writes.
    CutPowerMidWrite,
    CutAllPower,
    Pause,
    FastClock,
    Isolate,
    /// The node and some others are on one side.
    Partition,
    /// The node cannot send to some others, or cannot hear them.
    OneWayCut,
    BadWeather,
    FullDisk,
    SyncsFail,
    Wipe,
    RollBack,
    Corrupt,
    LoseForGood,
}

use Fault::*;

impl Fault {
    pub(crate) const ALL: [Self; 16] = [
        Kill,
        CutPower,
        CutPowerMidWrite,
        CutAllPower,
        Pause,
        FastClock,
        Isolate,
        Partition,
        OneWayCut,
        BadWeather,
        FullDisk,
        SyncsFail,
        Wipe,
        RollBack,
        Corrupt,
        LoseForGood,
    ];

    pub(super) fn loses_disk(self) -> bool {
        matches!(self, SyncsFail | Wipe | RollBack | Corrupt | LoseForGood)
    }

    pub(super) fn begin(self, node: NodeId, machines: &mut Machines, rng: &mut Rng, backup: Option<&DiskCopy>) {
        let others: Vec<NodeId> = machines.nodes().into_iter().filter(|&other| other != node).collect();
        let (mut near, far): (Vec<_>, Vec<_>) = others.iter().partition(|_| rng.u8(..3) == 0);
        near.push(node);
        let (disk, world) = (machines.world.disk(node), &mut machines.world);
        if matches!(self, CutPower | Wipe | RollBack | Corrupt) {
            world.cut_power(node);
        }
        match self {
            Kill => world.kill(node),
            CutPower => {}
            CutPowerMidWrite => disk.lose_power_after(rng.u64(..40)),
            CutAllPower => [near, far].concat().into_iter().for_each(|node| world.cut_power(node)),
            Pause => world.set_paused(node, true),
            FastClock => world.set_clock_rate(node, rng.u32(2..=4)),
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
            RollBack => disk.restore(backup.unwrap_or(&DiskCopy::default())),
            Corrupt => (0..rng.u8(1..4)).for_each(|_| drop(disk.corrupt(|_| true))),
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
            Isolate | Partition | OneWayCut => world.heal(),
            BadWeather => world.set_weather(Weather::CALM),
            // Shows what the failed syncs have lost, which until then is still in memory.
            SyncsFail => world.cut_power(node),
            _ => {}
        }
        machines.start(node);
    }
}
