//! Graphs for the `routes` measure, and the traffic that changes them.
//!
//! ```
//! use roundhouse_workload::{reference::Network, routes::{self, Traffic}};
//!
//! let (mut traffic, mut network) = (Traffic::new(routes::roads(2_000, 7), 7), Network::default());
//! network.extend(traffic.load(usize::MAX));
//! let before = network.digest();
//! network.extend(traffic.stream(100));
//! assert_ne!(network.digest(), before);
//! ```

mod families;
mod freight;
mod shapes;

use std::collections::VecDeque;

use roundhouse_model::{Coin, Op, Update};

pub use families::{FAMILIES, Family, ROADS};
pub use freight::{Tiers, alliances, islands, nearest_neighbours, tiered};
pub use shapes::{grid, hub_and_spoke, ring, roads, roads_and_airports, small_world};

use crate::dice::{Dice, Tour};
pub use crate::edge_file::parse_weighted_edges as parse;

/// An edge, as (one end, the other, weight).
pub type Route = (u64, u64, u32);

/// At most one route in this many is closed, and there are as many temporary depots.
const ROUTES_PER_CLOSURE: usize = 200;
/// Half of the events happen in one of this many busy stretches, each a thousandth of the routes.
const BUSY_STRETCHES: u64 = 20;
/// A hub that closes is open, and then closed, for one event to so many routes: 20 s at 4M routes and 5,000 a second.
const ROUTES_PER_HUB_EVENT: usize = 40;

/// The directed edges of `routes`, of which so many `percent` go one way only, and the others both.
pub fn one_way(routes: &[Route], percent: u64, seed: u64) -> Vec<Route> {
    let coin = Coin::new(seed);
    let ways = |(at, &(a, b, weight)): (u64, &Route)| {
        let closed = (coin.below(at, 100) < percent).then(|| coin.with(1).below(at, 2));
        (0..).zip([(a, b, weight), (b, a, weight)]).filter(move |way| Some(way.0) != closed).map(|way| way.1)
    };
    (0..).zip(routes).flat_map(ways).collect()
}

/// A route graph to load, and an endless stream of changes that keeps its size steady.
///
/// Eight events in ten change a weight, one closes a route for a while, and one opens a temporary depot. Ids are
/// scrambled and the load comes in scattered order, so neither says anything about where a vertex is.
pub struct Traffic {
    routes: Vec<Route>,
    ids: Coin,
    dice: Dice,
    unloaded: Tour,
    closed: VecDeque<usize>,
    /// The temporary depots are numbered downwards from the greatest number.
    opened: u64,
    hub: Option<ClosingHub>,
}

struct ClosingHub {
    vertex: u64,
    is_open: bool,
    /// Since it last opened or closed.
    events: usize,
}

impl Traffic {
    /// The traffic on `routes`.
    ///
    /// # Panics
    /// If there are no routes.
    pub fn new(routes: Vec<Route>, seed: u64) -> Self {
        let mut dice = Dice::new(seed, "traffic");
        let (ids, unloaded) = (Coin::new(dice.bits()), dice.tour(routes.len(), true));
        Self { routes, ids, dice, unloaded, closed: VecDeque::new(), opened: 0, hub: None }
    }

    /// Has `vertex` close with all its routes, and reopen, again and again.
    pub fn with_closing_hub(self, vertex: u64) -> Self {
        Self { hub: Some(ClosingHub { vertex, is_open: true, events: 0 }), ..self }
    }

    /// The routes that it began with, before their ids are scrambled.
    pub fn routes(&self) -> &[Route] {
        &self.routes
    }

    /// The id under which a vertex of the routes is sent.
    pub fn id(&self, vertex: u64) -> u64 {
        self.ids.toss(vertex)
    }

    fn insert(&self, (a, b, weight): Route) -> Update {
        Update { weight, ..Update::insert(self.id(a), self.id(b)) }
    }

    /// The next `count` inserts of the first load; fewer at its end.
    pub fn load(&mut self, count: usize) -> Vec<Update> {
        let next: Vec<usize> = self.unloaded.by_ref().take(count).collect();
        next.into_iter().map(|at| self.insert(self.routes[at])).collect()
    }

    /// The next `count` or slightly more updates of the stream.
    pub fn stream(&mut self, count: usize) -> Vec<Update> {
        let mut out = Vec::with_capacity(count + 2);
        while out.len() < count {
            let before = out.len();
            self.step(&mut out);
            self.step_hub(before, &mut out);
        }
        out
    }

    /// Keeps the event that begins at `out[start]` away from a hub that is closed, and opens or closes it when due.
    fn step_hub(&mut self, start: usize, out: &mut Vec<Update>) {
        let Some(mut hub) = self.hub.take() else { return };
        let id = self.id(hub.vertex);
        if !hub.is_open {
            let event = out.split_off(start);
            out.extend(event.into_iter().filter(|update| update.src != id && update.dst != id));
        }
        hub.events += 1;
        if hub.events > self.routes.len() / ROUTES_PER_HUB_EVENT {
            (hub.is_open, hub.events) = (!hub.is_open, 0);
            if hub.is_open {
                let own = self.routes.iter().filter(|&&(a, b, _)| a == hub.vertex || b == hub.vertex);
                out.extend(own.map(|&route| self.insert(route)));
            } else {
                out.push(Update::on_vertex(Op::DeleteVertex, id));
            }
        }
        self.hub = Some(hub);
    }

    fn pick(&mut self) -> usize {
        let count = self.routes.len();
        if self.dice.chance(0.5) {
            return self.dice.below(count);
        }
        let start = self.ids.below(self.dice.bits() % BUSY_STRETCHES, count as u64) as usize;
        (start + self.dice.below(count.div_ceil(1_000))) % count
    }

    fn step(&mut self, out: &mut Vec<Update>) {
        let (at, open_max) = (self.pick(), self.routes.len().div_ceil(ROUTES_PER_CLOSURE));
        let (a, b, weight) = self.routes[at];
        match self.dice.below(10) {
            0 => {
                out.push(Update::delete(self.id(a), self.id(b)));
                self.closed.push_back(at);
                let reopened = (self.closed.len() > open_max).then(|| self.closed.pop_front()).flatten();
                out.extend(reopened.map(|at| self.insert(self.routes[at])));
            }
            1 => {
                let ends = &[a, b][..1 + self.dice.below(2)];
                out.extend(ends.iter().map(|&end| self.insert((!self.opened, end, weight))));
                let gone = self.opened.checked_sub(open_max as u64);
                out.extend(gone.map(|depot| Update::on_vertex(Op::DeleteVertex, self.id(!depot))));
                self.opened += 1;
            }
            _ => {
                let weight = (f64::from(weight) * (0.8 + self.dice.unit() * self.dice.unit())).round() as u32;
                out.push(self.insert((a, b, weight.max(1))));
            }
        }
    }
}
