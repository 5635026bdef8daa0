//! A freight exchange: the market behind `dense`, `wide` and most other families.
//!
//! Three things happen in it:
//! - **A booking** takes a published pair, and both its load and its carrier leave.
//! - **A withdrawal** takes a load that found no partner, and a carrier, at random.
//! - **A requote** deletes one edge and inserts another.
//!
//! Whoever leaves is replaced by a newcomer with a new id and as many edges, drawn afresh. Half of the departures are
//! one `delete_left` or `delete_right`, and the other half are spelled out edge by edge. After every event the graph
//! has exactly the number of edges that was asked for, less what storms have taken and requotes have not yet made up.

mod roster;
mod shape;

use std::collections::VecDeque;
use std::ops::Range;

use roundhouse_model::Update;
use rustc_hash::FxHashSet;

use crate::dice::{Dice, Tour};
use crate::market::{Departure, Market};
use crate::{Edge, Side};
use roster::{Occupant, Roster};
use shape::Geography;
pub use shape::Shape;

/// Requotes are one update in this many.
const UPDATES_PER_REQUOTE: usize = 5;
/// How likely a dispatcher who finds a load unmatched is to withdraw it.
const WITHDRAWAL_CHANCE: f64 = 0.25;
/// How often a newcomer draws again for neighbours that came up twice.
const DRAW_ATTEMPTS: usize = 3;
/// The busy stretch of an uneven exchange is one place in this many. It moves after two events for each of its places.
const PLACES_PER_BUSY: usize = 100;
/// Loads that are repriced there are this much dearer.
const SURGE: f64 = 2.0;

pub struct Exchange {
    geography: Geography,
    rosters: [Roster; 2],
    /// The published partner of the load at each place.
    partners: Vec<Option<Occupant>>,
    /// Edges that a storm has deleted, but that are still on the rosters.
    severed: VecDeque<(Occupant, Occupant)>,
    /// The same edges, for looking up.
    is_severed: FxHashSet<(Occupant, Occupant)>,
    unloaded: Tour,
    /// The edges that are asked for, less those on the rosters.
    edges_owed: usize,
    /// Updates of requotes that are due, times [`UPDATES_PER_REQUOTE`].
    requotes_due: usize,
    departures: Vec<Departure>,
    /// The busy stretch, and how many more events it will have.
    busy: Range<usize>,
    busy_events: usize,
    dice: Dice,
}

impl Exchange {
    pub fn new(shape: Shape, seed: u64) -> Self {
        let mut dice = Dice::new(seed, "exchange");
        let geography = Geography::new(shape, &mut dice);
        let loads = geography.place_count(Side::Left);
        Self {
            rosters: [Side::Left, Side::Right].map(|side| Roster::new(geography.place_count(side), dice.bits())),
            partners: vec![None; loads],
            severed: VecDeque::new(),
            is_severed: FxHashSet::default(),
            unloaded: dice.tour(loads, true),
            edges_owed: shape.edges,
            requotes_due: 0,
            departures: Vec::new(),
            busy: 0..0,
            busy_events: 0,
            geography,
            dice,
        }
    }

    /// The place of the load that the next event happens to.
    fn pick_load(&mut self) -> usize {
        let loads = self.partners.len();
        if !self.geography.shape.is_uneven || self.dice.chance(0.5) {
            return self.dice.below(loads);
        }
        if self.busy_events == 0 {
            let length = loads.div_ceil(PLACES_PER_BUSY);
            let start = self.dice.below(loads - length + 1);
            (self.busy, self.busy_events) = (start..start + length, 2 * length);
        }
        self.busy_events -= 1;
        self.busy.start + self.dice.below(self.busy.len())
    }

    fn ids(&self, (load, carrier): (Occupant, Occupant)) -> Edge {
        (self.rosters[0].id(load), self.rosters[1].id(carrier))
    }

    fn deletion(&self, edge: (Occupant, Occupant)) -> Update {
        let (left, right) = self.ids(edge);
        Update::delete(left, right)
    }

    fn insert(&mut self, (load, carrier): (Occupant, Occupant), out: &mut Vec<Update>) {
        let [loads, carriers] = &mut self.rosters;
        loads.toggle(load, carrier, carriers);
        carriers.toggle(carrier, load, loads);
        out.push(Update::insert(loads.id(load), carriers.id(carrier)));
        self.edges_owed -= 1;
    }

    /// Takes an edge off the rosters, if it is still there. A load's list is kept free of cancelled entries.
    fn forget(&mut self, (load, carrier): (Occupant, Occupant)) {
        let [loads, carriers] = &mut self.rosters;
        if loads.is_present(load) && carriers.is_present(carrier) && loads.unlink(load, carrier) {
            carriers.toggle(carrier, load, loads);
            self.edges_owed += 1;
        }
    }

    /// Gives up to `degree` edges to a vertex that has none.
    fn post(&mut self, side: Side, place: usize, degree: usize, out: &mut Vec<Update>) {
        let (vertex, group) = (self.rosters[side as usize].occupant(place), self.geography.group(side, place));
        let mut neighbours = smallvec::SmallVec::<[usize; 16]>::new();
        for _ in 0..DRAW_ATTEMPTS {
            let missing = neighbours.len()..degree.min(self.edges_owed);
            neighbours.extend(missing.map(|_| self.geography.draw_neighbour(side, group, &mut self.dice)));
            neighbours.sort_unstable();
            neighbours.dedup();
        }
        self.rosters[side.other() as usize].warm(&neighbours);
        for neighbour in neighbours {
            self.insert(side.edge(vertex, self.rosters[side.other() as usize].occupant(neighbour)), out);
        }
    }

    /// Tries to give the load at `place` one more edge.
    fn quote(&mut self, place: usize, out: &mut Vec<Update>) {
        let group = self.geography.group(Side::Left, place);
        let neighbour = self.geography.draw_neighbour(Side::Left, group, &mut self.dice);
        let (load, carrier) = (self.rosters[0].occupant(place), self.rosters[1].occupant(neighbour));
        if !self.rosters[0].links(load).contains(&carrier) {
            self.insert((load, carrier), out);
        }
    }

    fn quote_anywhere(&mut self, out: &mut Vec<Update>) {
        let place = self.dice.below(self.partners.len());
        self.quote(place, out);
    }

    /// Tries to swap one edge of a random load for another.
    fn requote(&mut self, out: &mut Vec<Update>) {
        let place = self.pick_load();
        let load = self.rosters[0].occupant(place);
        let links = self.rosters[0].links(load);
        if let Some(&carrier) = links.get(self.dice.below(links.len())).filter(|&&c| self.rosters[1].is_present(c)) {
            out.push(self.deletion((load, carrier)));
            self.forget((load, carrier));
            self.quote(place, out);
        }
    }

    /// Replaces the occupant of a place with a newcomer.
    fn turn_over(&mut self, side: Side, place: usize, out: &mut Vec<Update>) {
        let [loads, carriers] = &mut self.rosters;
        let (own, others) = side.edge(loads, carriers);
        let leaver = own.occupant(place);
        self.departures.push(Departure { side, place, id: own.id(leaver) });
        let neighbours = own.replace(place, others);
        if self.dice.chance(0.5) {
            out.push(side.deletion(own.id(leaver)));
        } else {
            out.extend(neighbours.iter().map(|&neighbour| self.deletion(side.edge(leaver, neighbour))));
        }
        self.edges_owed += neighbours.len();
        self.post(side, place, neighbours.len(), out);
    }

    fn take_pair(&mut self, place: usize) -> Option<(Occupant, Occupant)> {
        let carrier = self.partners[place].take().filter(|&carrier| self.rosters[1].is_present(carrier))?;
        Some((self.rosters[0].occupant(place), carrier))
    }

    /// A dispatcher looks at a random load, and books it if it has a partner.
    fn dispatch(&mut self, out: &mut Vec<Update>) {
        let load = self.pick_load();
        let carrier = match self.take_pair(load) {
            Some((_, carrier)) => carrier.place as usize,
            None if self.dice.chance(WITHDRAWAL_CHANCE) => self.dice.below(self.place_count(Side::Right)),
            None => return,
        };
        self.turn_over(Side::Left, load, out);
        let loads_per_carrier = self.geography.shape.loads_per_carrier;
        if loads_per_carrier == 1 || self.dice.below(loads_per_carrier) == 0 {
            self.turn_over(Side::Right, carrier, out);
        }
    }
}

impl Market for Exchange {
    fn load(&mut self, out: &mut Vec<Update>) -> bool {
        if let Some(place) = self.unloaded.next() {
            let degree = self.geography.expected_degree(place) + self.dice.unit();
            self.post(Side::Left, place, degree as usize, out);
        } else if self.edges_owed > 0 {
            self.quote_anywhere(out);
        } else {
            return false;
        }
        true
    }

    fn step(&mut self, out: &mut Vec<Update>) {
        let before = out.len();
        self.departures.clear();
        let requoting = self.requotes_due >= 2 * UPDATES_PER_REQUOTE;
        if !requoting {
            self.dispatch(out);
        } else if let Some(edge) = self.severed.pop_front() {
            self.is_severed.remove(&edge);
            self.forget(edge);
            if self.edges_owed > 0 {
                self.quote(edge.0.place as usize, out);
            }
        } else {
            self.requote(out);
        }
        while self.edges_owed > 0 {
            self.quote_anywhere(out);
        }
        let updates = out.len() - before;
        // Making up for a storm counts for less, so that it takes half of the stream until it is done.
        let cost = if self.severed.is_empty() { UPDATES_PER_REQUOTE } else { 2 };
        self.requotes_due = (self.requotes_due + updates).saturating_sub(if requoting { updates * cost } else { 0 });
    }

    fn departures(&self) -> &[Departure] {
        &self.departures
    }

    fn restate(&mut self, whole_load: bool, out: &mut Vec<Update>) -> f64 {
        let place = self.pick_load();
        let load = self.rosters[0].occupant(place);
        let links = self.rosters[0].links(load);
        let (skipped, count) = if whole_load { (0, links.len()) } else { (self.dice.below(links.len()), 1) };
        let carriers = links.iter().skip(skipped).take(count).filter(|&&carrier| self.rosters[1].is_present(carrier));
        let carriers = carriers.filter(|&&carrier| !self.is_severed.contains(&(load, carrier)));
        out.extend(carriers.map(|&carrier| Update::insert(self.rosters[0].id(load), self.rosters[1].id(carrier))));
        if self.busy.contains(&place) { SURGE } else { 1.0 }
    }

    fn note(&mut self, (left, right): Edge, published: bool) {
        let (Some(load), Some(carrier)) = (self.rosters[0].find(left), self.rosters[1].find(right)) else { return };
        let partner = &mut self.partners[load.place as usize];
        if published || *partner == Some(carrier) {
            *partner = published.then_some(carrier);
        }
    }

    fn sever(&mut self, count: usize, scattered: bool) -> Vec<Update> {
        let places = self.dice.tour(self.partners.len(), scattered);
        let pairs: Vec<_> = places.filter_map(|place| self.take_pair(place)).take(count).collect();
        self.severed.extend(&pairs);
        self.is_severed.extend(&pairs);
        pairs.into_iter().map(|pair| self.deletion(pair)).collect()
    }

    fn place_count(&self, side: Side) -> usize {
        self.geography.place_count(side)
    }

    fn vertex_at(&self, side: Side, place: usize) -> u64 {
        let roster = &self.rosters[side as usize];
        roster.id(roster.occupant(place))
    }
}
