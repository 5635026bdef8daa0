//! One vertex with millions of edges, which arrives, loses its partner again and again, is deleted, and returns.

use roundhouse_model::Update;

use crate::dice::{Dice, Tour};
use crate::market::Market;
use crate::{Edge, Side};

/// While the hub arrives, it sends this many inserts for each update of the market.
const INSERTS_PER_UPDATE: usize = 4;

/// Which side of the graph the hub is on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HubSide {
    /// A load that every carrier could take.
    Left,
    /// A carrier that could take every load.
    Right,
    /// A carrier first, and then a load and a carrier by turns.
    Both,
}

/// Time is counted in the market's updates, so a cycle is about twice the hub's degree in updates at any rate.
enum Stage {
    Arriving(std::iter::Take<Tour>),
    Staying { updates: usize },
    Away { updates: usize },
}

impl Stage {
    /// The start of a visit to `side`, with the places that the hub will get edges to.
    fn arriving(side: Side, degree: usize, market: &dyn Market, dice: &mut Dice) -> Self {
        Self::Arriving(dice.tour(market.place_count(side.other()), true).take(degree))
    }
}

pub struct Hub {
    /// The same on every return: a node that kept anything of the last visit then gives a wrong answer.
    id: u64,
    side: Side,
    changes_side: bool,
    degree: usize,
    stage: Stage,
    pair: Option<Edge>,
    dice: Dice,
}

impl Hub {
    pub fn new(side: HubSide, degree: usize, market: &dyn Market, seed: u64) -> Self {
        let mut dice = Dice::new(seed, "hub");
        let changes_side = side == HubSide::Both;
        let side = if side == HubSide::Left { Side::Left } else { Side::Right };
        let stage = Stage::arriving(side, degree, market, &mut dice);
        Self { id: dice.bits(), side, changes_side, degree, stage, pair: None, dice }
    }

    pub fn paired(&mut self, (left, right): Edge) {
        if self.side.edge(left, right).0 == self.id {
            self.pair = Some((left, right));
        }
    }

    /// Appends one of the hub's inserts. False when it is not arriving.
    pub fn arrive(&mut self, market: &dyn Market, out: &mut Vec<Update>) -> bool {
        let Stage::Arriving(places) = &mut self.stage else { return false };
        let Some(place) = places.next() else {
            self.stage = Stage::Staying { updates: self.degree / 2 };
            return false;
        };
        let (left, right) = self.side.edge(self.id, market.vertex_at(self.side.other(), place));
        out.push(Update::insert(left, right));
        true
    }

    /// Appends what the hub does while the market makes `elapsed` updates.
    pub fn step(&mut self, elapsed: usize, market: &dyn Market, out: &mut Vec<Update>) {
        // Freeing it as soon as it is matched makes all of its edges residual in nearly every batch.
        out.extend(self.pair.take().map(|(left, right)| Update::delete(left, right)));
        match &mut self.stage {
            Stage::Arriving(_) => {
                for _ in 0..elapsed * INSERTS_PER_UPDATE {
                    self.arrive(market, out);
                }
            }
            Stage::Staying { updates } | Stage::Away { updates } if *updates > elapsed => *updates -= elapsed,
            Stage::Staying { .. } => {
                out.push(self.side.deletion(self.id));
                self.stage = Stage::Away { updates: self.degree / 4 };
            }
            Stage::Away { .. } => {
                if self.changes_side {
                    self.side = self.side.other();
                }
                self.stage = Stage::arriving(self.side, self.degree, market, &mut self.dice);
            }
        }
    }
}
