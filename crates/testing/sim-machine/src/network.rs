//! Frames in flight, and all that can befall them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use bytes::Bytes;
use fastrand::Rng;
use roundhouse_model::{NodeId, mix};

/// How the network treats every frame. Each draws its own delay, so frames overtake each other.
#[derive(Clone, Debug, PartialEq)]
pub struct Weather {
    /// The usual delay, on top of the wait for the world's next step.
    pub delay_ms: RangeInclusive<u64>,
    /// The share of frames that are lost.
    pub loss: f64,
    /// The share of frames that are held for up to [`Weather::STRAGGLE_MS_MAX`] more.
    pub stragglers: f64,
}

impl Weather {
    /// A healthy data centre.
    pub const CALM: Self = Self { delay_ms: 0..=1, loss: 0.0, stragglers: 0.0 };
    /// Long enough for a frame to outlive its sender, its receiver and an election.
    pub const STRAGGLE_MS_MAX: u64 = 5000;
}

pub(crate) struct Packet {
    pub(crate) from: NodeId,
    pub(crate) to: NodeId,
    /// `None` is a reset: word that no process listens at `from`.
    pub(crate) frame: Option<Bytes>,
}

pub(crate) struct Network {
    pub(crate) weather: Weather,
    /// The (from, to) pairs between which everything is lost.
    pub(crate) cuts: BTreeSet<(NodeId, NodeId)>,
    /// The nodes that are far away, with the extra delay of all that they send and receive.
    pub(crate) distances_ms: BTreeMap<NodeId, u64>,
    /// The nodes with a bad link, and the share of all that they send and receive that is lost.
    pub(crate) losses: BTreeMap<NodeId, f64>,
    /// The same for single links, each with its lower end first.
    pub(crate) link_losses: BTreeMap<(NodeId, NodeId), f64>,
    /// A hash of every packet so far and of its time.
    pub(crate) trace: u64,
    pub(crate) sent_count: u64,
    rng: Rng,
    /// By time of arrival, then by order of sending.
    in_flight: BTreeMap<(u64, u64), Packet>,
}

impl Network {
    pub(crate) fn new(rng: Rng) -> Self {
        let (cuts, distances_ms, losses, link_losses, in_flight) = Default::default();
        Self {
            weather: Weather::CALM,
            cuts,
            distances_ms,
            losses,
            link_losses,
            trace: 0,
            sent_count: 0,
            rng,
            in_flight,
        }
    }

    pub(crate) fn send(&mut self, now_ms: u64, packet: Packet) {
        let checksum = packet.frame.as_deref().map_or(0, crc32fast::hash);
        let facts = [now_ms, packet.from.0.into(), packet.to.0.into(), checksum.into()];
        self.trace = facts.into_iter().fold(self.trace, |trace, fact| mix(trace ^ fact));
        self.sent_count += 1;
        let losses = [packet.from, packet.to].into_iter().filter_map(|node| self.losses.get(&node).copied());
        let link = (packet.from.min(packet.to), packet.from.max(packet.to));
        let losses = losses.chain(self.link_losses.get(&link).copied());
        if self.cuts.contains(&(packet.from, packet.to)) || self.rng.f64() < losses.fold(self.weather.loss, f64::max) {
            return;
        }
        let distance_ms = self.distances_ms.get(&packet.from).max(self.distances_ms.get(&packet.to)).unwrap_or(&0);
        let mut arrival_ms = now_ms + distance_ms + self.rng.u64(self.weather.delay_ms.clone());
        if self.rng.f64() < self.weather.stragglers {
            arrival_ms += self.rng.u64(..Weather::STRAGGLE_MS_MAX);
        }
        self.in_flight.insert((arrival_ms, self.sent_count), packet);
    }

    pub(crate) fn lose_all(&mut self) {
        self.in_flight.clear();
    }

    pub(crate) fn next_arrival_ms(&self) -> Option<u64> {
        self.in_flight.first_key_value().map(|(&(arrival_ms, _), _)| arrival_ms)
    }

    pub(crate) fn take_arrived(&mut self, now_ms: u64) -> Option<Packet> {
        self.in_flight.first_entry().filter(|first| first.key().0 <= now_ms).map(|first| first.remove())
    }
}
