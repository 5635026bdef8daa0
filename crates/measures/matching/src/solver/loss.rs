//! What the best matching would lose without one place of a vertex.
//!
//! A price does not say that, as many sets of prices prove the same matching. The vertex's partner would look for another, and so on
//! along the shortest alternating path. This finds that path as a [search](super::search) would, but changes nothing.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};

use roundhouse_rounds::Loss;

use super::{Graph, Solver};
use crate::layout::Side;
use crate::store::Slot;

/// A reader holds the cell meanwhile.
const LOOKS_MAX: usize = 16_384;

/// Where a path has come to. Among equally short ones, those that have ended go first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum End {
    /// A vertex has taken a spare place.
    Placed,
    /// It goes without a pair.
    Unpaired,
    /// This full vertex must give a pair up.
    Crowded(Slot),
    /// This one has lost a pair.
    Displaced(Slot),
}

impl Solver {
    /// That of a vertex without a claim. None unless the published pairs are the best, and the path is found within [`LOOKS_MAX`].
    pub fn loss(&self, graph: &impl Graph, side: Side, vertex: Slot) -> Option<Loss> {
        let pending = [&self.stale, &self.suspects, &self.touched, &self.defects].into_iter().flatten();
        if pending.chain([&self.unpublished]).any(|set| set.len() > 0) || self.vertex(side, vertex).places == 0 {
            return None;
        }
        let crowding = |slot| if self.spare_places(side, slot) > 0 { End::Placed } else { End::Crowded(slot) };
        // Each has its length, and the weight that is lost along it.
        let (mut paths, mut reached, mut looks) =
            (BinaryHeap::from([Reverse((0, crowding(vertex), 0))]), BTreeSet::new(), 0);
        while let Reverse((length, end, weight)) = paths.pop()?
            && looks < LOOKS_MAX
        {
            match end {
                End::Placed | End::Unpaired => return Some(Loss { pairs: (end == End::Unpaired).into(), weight }),
                _ if !reached.insert(end) => {}
                End::Crowded(slot) => {
                    looks += self.vertex(side, slot).pairs as usize;
                    paths.extend(self.partners(side, slot).take(LOOKS_MAX).map(|partner| {
                        let [load, carrier] = side.arrange(slot, partner);
                        let length = length + self.limit(load) - self.price(Side::Right, carrier);
                        Reverse((
                            length,
                            End::Displaced(partner),
                            weight + i64::from(self.vertex(Side::Left, load).weight),
                        ))
                    }));
                }
                End::Displaced(slot) => {
                    let level = length + self.price(side.other(), slot);
                    looks += graph.degree(side.other(), slot);
                    paths.push(Reverse((level, End::Unpaired, weight)));
                    for (next, gain) in graph.edges(side.other(), slot).take(LOOKS_MAX) {
                        let edge = side.arrange(next, slot);
                        let length = level + self.price(side, next) - self.value(edge, gain);
                        if length <= level && !self.is_working(edge) {
                            paths.push(Reverse((length, crowding(next), weight - i64::from(gain))));
                        }
                    }
                }
            }
        }
        None
    }
}
