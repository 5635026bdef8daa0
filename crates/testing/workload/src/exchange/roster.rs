//! Who occupies each place of one side, and whom they have edges to.

use smallvec::SmallVec;

use crate::ids::{scramble, unscramble};

/// A vertex: the `generation`th occupant of a place.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Occupant {
    pub place: u32,
    generation: u32,
}

/// A vertex's neighbours. Finding one in a busy vertex's list is slow, so lists are mostly only added to: those who have
/// left stay on them for a while, and a second entry for a neighbour cancels the first.
pub type Links = SmallVec<[Occupant; 2]>;

pub struct Roster {
    key: u64,
    generations: Vec<u32>,
    links: Vec<Links>,
}

impl Roster {
    pub fn new(place_count: usize, key: u64) -> Self {
        Self { key, generations: vec![0; place_count], links: vec![Links::new(); place_count] }
    }

    pub fn occupant(&self, place: usize) -> Occupant {
        Occupant { place: place as u32, generation: self.generations[place] }
    }

    pub fn is_present(&self, vertex: Occupant) -> bool {
        self.generations.get(vertex.place as usize) == Some(&vertex.generation)
    }

    pub fn id(&self, vertex: Occupant) -> u64 {
        scramble(self.key ^ ((u64::from(vertex.generation) << 32) | u64::from(vertex.place)))
    }

    /// The vertex with this id, unless it has left.
    pub fn find(&self, id: u64) -> Option<Occupant> {
        let plain = unscramble(id) ^ self.key;
        Some(Occupant { place: plain as u32, generation: (plain >> 32) as u32 }).filter(|&v| self.is_present(v))
    }

    pub fn links(&self, vertex: Occupant) -> &[Occupant] {
        &self.links[vertex.place as usize]
    }

    /// Starts fetching the ends of these lists, so that their cache misses overlap. Those were half of all the time.
    pub fn warm(&self, places: &[usize]) {
        let last_place =
            |&place: &usize| self.links[place].last().map_or(0, |link| link.place) ^ self.generations[place];
        std::hint::black_box(places.iter().map(last_place).fold(0, |a, b| a ^ b));
    }

    /// Records or cancels one end of an edge. Those who have left `others` are struck off before the list grows.
    pub fn toggle(&mut self, vertex: Occupant, neighbour: Occupant, others: &Roster) {
        let links = &mut self.links[vertex.place as usize];
        if links.len() == links.capacity() {
            links.retain(|link| others.is_present(*link));
            links.reserve(links.len() / 4);
        }
        links.push(neighbour);
    }

    /// Strikes off one end of an edge at once. False if it was not there.
    pub fn unlink(&mut self, vertex: Occupant, neighbour: Occupant) -> bool {
        let links = &mut self.links[vertex.place as usize];
        links.iter().position(|&link| link == neighbour).map(|at| links.swap_remove(at)).is_some()
    }

    /// Gives the place to a newcomer, and returns the neighbours that its occupant still had among `others`.
    pub fn replace(&mut self, place: usize, others: &Roster) -> Links {
        self.generations[place] += 1;
        let mut links = std::mem::take(&mut self.links[place]);
        links.sort_unstable();
        let uncancelled = links.chunk_by(|a, b| a == b).filter(|entries| entries.len() % 2 == 1);
        uncancelled.map(|entries| entries[0]).filter(|&link| others.is_present(link)).collect()
    }
}
