//! Seeded updates for named graphs: a few loads and trucks that everybody fights over, joined to a larger graph.

use fastrand::Rng;

use crate::clients::vertex;
use crate::reference::{Claim, FreightLine, Kind, Line, Pair, Side, UNMATCHED_CENTS, Update, mix};

const BUSY_LOADS: u64 = 40;
const BUSY_TRUCKS: u64 = 8;
/// How many different edges a load can have.
const CHOICES: u64 = 4;
/// Some dispatchers share one.
pub const OWNERS: u64 = 5;

#[derive(Clone, Copy)]
pub struct Market {
    pub kind: Kind,
    pub loads: u64,
}

impl Market {
    /// Most of the edges that there can be, and a capacity for every other truck.
    pub fn opening(self, rng: &mut Rng) -> Vec<Line> {
        let edges = (0..self.loads).flat_map(|load| (1..CHOICES).map(move |choice| self.edge(load, choice)));
        let mut lines = Vec::from_iter(edges.map(|edge| self.insert(edge, rng)));
        let trucks = (0..self.trucks()).step_by(2).filter(|_| self.kind.is_matching());
        lines.extend(trucks.map(|truck| Line::Capacity(vertex(truck), rng.u32(2..5))));
        lines.extend((0..self.loads).filter(|_| self.kind == Kind::Freight).map(|_| self.demand(rng)));
        lines
    }

    pub fn lines(self, rng: &mut Rng) -> Vec<Line> {
        (0..rng.u64(1..12)).map(|_| self.line(rng)).collect()
    }

    /// One large change to a graph of rides that has these pairs.
    pub fn surge(self, pairs: &[Pair], rng: &mut Rng) -> Vec<Line> {
        let (hub, side) = (vertex(rng.u64(..BUSY_TRUCKS)), if rng.bool() { Side::Left } else { Side::Right });
        let insert = |left, right, cents| Line::Edges(Update::Insert(left, right, cents));
        match rng.u8(..3) {
            // Every pair goes, and a hub comes.
            0 => {
                let spokes =
                    (0..self.loads).map(vertex).map(|id| if side == Side::Left { (hub, id) } else { (id, hub) });
                let deletes = pairs.iter().map(|&(left, right)| Line::Edges(Update::Delete(left, right)));
                let fleet = Line::Capacity(hub, self.loads as u32 / 2);
                deletes.chain([fleet]).chain(spokes.map(|edge| self.insert(edge, rng))).collect()
            }
            // Every pair is outbid by a load that has no other choice.
            1 => (pairs.iter().zip(self.loads..))
                .flat_map(|(&(left, right), rival)| {
                    [
                        insert(left, right, UNMATCHED_CENTS / 10 * 9),
                        Line::Clear(Side::Left, vertex(rival)),
                        insert(vertex(rival), right, 0),
                    ]
                })
                .collect(),
            // All options are replaced.
            _ => (0..2 * self.loads).map(|id| Line::Clear(side, vertex(id))).chain(self.opening(rng)).collect(),
        }
    }

    /// A claim on a possible edge. Nine in ten are among the busy loads.
    pub fn claim(self, owner: u64, rng: &mut Rng) -> Claim {
        let loads = if rng.u8(..10) == 0 { self.loads } else { BUSY_LOADS };
        let (left, right) = self.edge(rng.u64(..loads), rng.u64(..CHOICES));
        Claim { left, right, owner }
    }

    fn line(self, rng: &mut Rng) -> Line {
        let loads = if rng.u8(..3) == 0 { BUSY_LOADS } else { self.loads };
        let edge @ (left, right) = self.edge(rng.u64(..loads), rng.u64(..CHOICES));
        match (self.kind, rng.u8(..200)) {
            (_, 0..30) => Line::Edges(Update::Delete(left, right)),
            (Kind::Undirected | Kind::Directed | Kind::Freight, 30..33) => Line::Edges(Update::DeleteVertex(left)),
            (Kind::Freight, 33..70) => Line::Freight(FreightLine::Close(left, right)),
            (Kind::Freight, 70..95) => Line::Freight(FreightLine::Open(right, left)),
            (Kind::Freight, 95..105) => Line::Freight(FreightLine::InsertVertex(vertex(rng.u64(..2 * self.loads)))),
            (Kind::Freight, 105..150) => self.demand(rng),
            (Kind::Undirected | Kind::Directed, _) | (_, 70..) => self.insert(edge, rng),
            (_, 30..35) => Line::Edges(Update::DeleteLeft(left)),
            (_, 35) => Line::Edges(Update::DeleteRight(right)),
            (_, 36) => Line::Capacity(right, 1_000_000),
            (_, 37..52) => Line::Capacity(right, rng.u32(..5)),
            _ => Line::Release(Claim { left, right, owner: vertex(rng.u64(..OWNERS)) }),
        }
    }

    /// A few warehouses ship, also to places that have no road.
    fn demand(self, rng: &mut Rng) -> Line {
        let (from, to) = (rng.u64(..BUSY_TRUCKS), BUSY_TRUCKS + rng.u64(..self.loads));
        Line::Freight(FreightLine::Demand(vertex(from), vertex(to), [0, 1, 70, 1_000_000][rng.usize(..4)]))
    }

    fn trucks(self) -> u64 {
        BUSY_TRUCKS + self.loads / 3
    }

    /// Other loads also want the busy trucks, so that a claim has unclaimed pairs to displace.
    fn edge(self, load: u64, choice: u64) -> (u64, u64) {
        let luck = mix(load * CHOICES + choice);
        let truck = luck / 16 % if load < BUSY_LOADS || luck.is_multiple_of(16) { BUSY_TRUCKS } else { self.trucks() };
        let is_loop = !self.kind.is_matching() && truck == load;
        (vertex(load), vertex(truck + u64::from(is_loop)))
    }

    /// Weights tie, differ a little, differ by orders of magnitude, and now and then are the largest.
    fn insert(self, (left, right): (u64, u64), rng: &mut Rng) -> Line {
        let weight = match rng.u16(..1000) {
            _ if self.kind == Kind::Unweighted => 1,
            0..50 if self.kind == Kind::Rides => [0, UNMATCHED_CENTS - 1][rng.usize(..2)],
            0 if self.loads < 100 => u32::MAX,
            0..300 => rng.u32(1..4),
            300..700 => rng.u32(900..1100),
            _ => 1 << rng.u32(..14),
        };
        Line::Edges(Update::Insert(left, right, weight))
    }
}
