//! What every generator of a changing bipartite graph must do.

use roundhouse_model::Update;

use crate::{Edge, Side};

/// A vertex that has given its place to a newcomer.
#[derive(Clone, Copy)]
pub struct Departure {
    pub side: Side,
    pub place: usize,
    pub id: u64,
}

/// A graph that knows how to load itself, and then how to change without growing.
pub trait Market: Send {
    /// Appends the next few inserts of the first load. False when there are none left.
    fn load(&mut self, out: &mut Vec<Update>) -> bool;
    /// Appends the updates of one event.
    fn step(&mut self, out: &mut Vec<Update>);
    /// Who left in that event.
    fn departures(&self) -> &[Departure] {
        &[]
    }
    /// Appends the insert of an edge that is there, or of all that one load has. Returns by what factor demand is up there.
    fn restate(&mut self, whole_load: bool, out: &mut Vec<Update>) -> f64;
    /// Learns that a pair has been published, or has been withdrawn.
    fn note(&mut self, pair: Edge, published: bool);
    /// Deletes the edges of up to `count` published pairs. Later events make up for them.
    fn sever(&mut self, count: usize, scattered: bool) -> Vec<Update>;
    /// How many places for a vertex a side has.
    fn place_count(&self, side: Side) -> usize;
    /// Who is in one of them now.
    fn vertex_at(&self, side: Side, place: usize) -> u64;
}
